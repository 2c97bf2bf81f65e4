# With TLS, callers without a key kept everybody from a handshake

**Found by** the tester of [the pace of handshakes](strangers-keep-all-connections.md), which caused it.

**How it showed.** 1,500 callers without a key each connected anew 100 ms after being put out. A gateway of 256 MB served none of 12 new callers with a key.
A node served none of 12 with the cluster's own certificate. Without the pace, both served all, also beside 7,000.

**Cause.** A newcomer waited up to a second for its handshake, and held a stranger's place meanwhile. Places changed hands faster than that, so each was put out before its turn.

**Fix.** The server waits before it accepts. Newcomers queue in the kernel, and each has its whole time once it is in.
All 12 are served beside 1,500 and beside 3,500. The node of `TestHalfSentFramesTakeNoNodePastItsMemory` peaks at 88 to 92 MB of 128.

**Cost.** A new connection waits behind the strangers: at that gateway 0.9 s beside 1,500, and 3.3 s beside 3,500.
7,000 overflow the kernel's queue of 4,096, and a place in it is then a matter of chance: 11 of 12 were served within 10 s.

**Tests.** `TestCallersWithoutAKeyWhoKeepComingKeepNobodyFromAHandshake`, for a gateway and a node, and `TestStrangersReplaceEachOtherAtAPaceOverHTTPS`.
