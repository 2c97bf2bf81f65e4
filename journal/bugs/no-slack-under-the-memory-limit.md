# On a busy machine a small node passed its memory by a tenth

**How it showed.** Three of our own tests failed on 32 cores with a load of 100 to 200. A node of 128 MB reached 130 to 142 with half-sent TLS frames, and 141 while it caught up.
One of 256 MB reached 262 with stalled callers.

**Causes.** A TLS connection's buffer for records grows to about 90 KiB, where we had reckoned with 64 for all that it holds. And Go's limit had 95% of what was left. That limit is
soft: while the collector's threads waited for a core, the loop added up to 30 MB.

**Fix.** A TLS connection counts 320 KiB. The heap gets seven eighths. The buffers of a commit double as they grow, and a small node's budget for replication is half as large.

**Result.** At a load of 80 to 110: 97 to 113 MB with half-sent frames (4 runs), 189 to 201 of 256 (3), and 113 to 139 while catching up (9), where that test allows 140.
So a starved node can still pass its limit while it catches up: [the root](collector-gives-up.md) was found later.

**What failed.** The smaller heap and the doubling alone. One run of four still reached 142.

**Cost.** Fewer TLS connections, and more collections. Nodes of 512 MB or less also have smaller caches. Speed was not measured for this alone.

**Tests.** `TestHalfSentFramesTakeNoNodePastItsMemory`, `TestAReturningNodeKeepsWithinItsMemory`, `TestStalledClientsAreInNobodysWay`, all unchanged.

**Still seen.** At a load of 134, the last of these reached 268 MB of 256 once, with 600 unread values. It passed in five other full runs.
