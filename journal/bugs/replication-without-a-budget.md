# Replication held memory without a bound, and a leader ran ahead of its majority

**How it showed.** A follower that applied more slowly than its leaders grew by 5 MB a second. A node of 256 MB that returned to 96 shards reached 876 MB, and its leaders 507.
`can-stop` allowed a stop beside a follower that was a million rows behind, and nobody was then served. Small nodes stayed behind for minutes after a power loss.

**Cause.** Raft's bounds are for each group, and nothing bounded their sum. A follower kept each entry, and the whole mail that it came in, until it was applied, and
acknowledged however far behind it was. A leader logged puts however long its queue was. "Caught up" was a count of 5,000 entries, whatever their size.
A node held 16,384 requests and 16 MiB of them whatever its memory, and did not count their decoded operations.

**Fix.** One `replica.Budget` for a node; `docs/reference/limits.md` has its parts. No message has changed: to Raft, each bound only loses or delays one.

- A follower with a backlog withholds its acknowledgements. So a slow majority shows as a queue in the leader's own log, and the leader refuses puts by the age of that queue.
- Raft gets no stored entry to send until its group's turn in the peer's window. It probes with empty appends.
- "Caught up" is a time: the replica has applied what a claim of 2 s ago had. `/readyz`, `can-stop` and the offer to lead all go by it.
- A leader no longer keeps its log for a snapshot's receiver that has lost 64 MiB of ground. With withheld acknowledgements, a slow follower would otherwise have filled its leader's disk.
- The requests in hand are in proportion to the memory.

| Not chosen | Why |
|---|---|
| Followers report what they have applied | It needs a new message, and does nothing under a leader of version 2 or 3. |
| A follower with a backlog drops appends, or strips their entries | The leader sends them again at once, to a node that is short of CPU. |
| A smaller window for each group | The sum still grows with the shards. |
| Keep the mail's ration until the loop has taken the frame | Small frames have no share, and a connection that waits holds up heartbeats too. |

**Cost.** A slow follower now lacks entries that it used to store. If the other follower or the leader dies, the shard waits until it has caught up; before, it waited only if the slow one was elected.
Each cached entry is copied once. A small node refuses large writes sooner.
With three nodes on three shared cores and 64 writers, the old and new binaries took turns at 5,252, 5,573 and 4,391 puts a second against 4,364, 7,425 and 4,644, which is within that machine's noise.

A leader that is itself slow then refused its shards' puts, which has [a fix of its own](slow-leader.md).

**Tests.** In `node`: `overload_test.go`, `replication_test.go`, `TestNoLogIsKeptForANewcomerThatLosesGround` and `TestASmallNodeHoldsFewRequests`. `transport.TestMailForAReceiverThatDoesNotReadIsSoonDropped`.
On real processes, `faults.TestAReturningNodeKeepsWithinItsMemory`.
