# A stall is taken for a full link

**Found by** a tester of the lanes' windows. `8f6e57b7` does not have it.

**How it showed.** A gateway served 600 gets a second from six nodes, through a proxy with a round trip of 200 ms. Five times, the link stalled for 1 s in 4. Each run has 21,000 calls.

| The gateway | Failed calls | The slowest 1% in the worst 5 s |
|---|---|---|
| `8f6e57b7` | 0; 0 | 1.4; 1.5 s |
| With [the intake](../../internal/session/intake.go), but no lane's window | 0; 0 | 2.4; 2.4 s |
| With both, as in `623c70bf` | 578; 1,801 | 8.7; 7.0 s |
| The same without stalls | 0 | 1.0 s, at the start |

No call failed at a third of that rate, or with a round trip of 70 ms, but the slowest took over twice as long as with `8f6e57b7`.
On a link whose round trip varied between 40 and 840 ms, 83% of 200 gets a second were refused, against 56%, in one run each. That is [the longer route](a-longer-route-is-taken-for-a-queue.md), made worse.

**Cause.** All the replies of a stall are late, and each takes from [the lane's window](full-links-carry-lapsed-replies.md), which caps its limit. The window can double in a round trip,
but the limit rises only by a factor of 1.4 for each burst of replies. On a long route the backlog of one stall has not cleared by the next.

**Fix.** Each reply that has not queued also raises the limit by one, up to the window, unless the lane has taken that window from a former leader's.

A tester of that fix reran the case on real processes, with another proxy and on a crowded machine. No call failed, but the slowest still take two to four times as long as with `8f6e57b7`.

| Nodes and gateway | Failed calls | The slowest 1% in the worst 5 s |
|---|---|---|
| `8f6e57b7` | 0; 0 | 1.5; 1.5 s |
| `623c70bf` | 11; 588; 0 | 8.8; 9.4; 6.5 s |
| With the fix | 0; 0; 0; 0 | 3.2; 3.2; 3.0; 5.1 s |

**What failed.** Without that exception a crowd overran a new leader's link, of which 0.89 was of use where `TestACrowdFillsEachLeadersLinkWithValidReplies` demands 0.95.
To narrow once for all replies that were sent together also ended the bug, but a crowd that takes its queue for distance then used 0.84 of its link.

**Test.** `TestALongRouteThatKeepsStallingFailsNoCall`.
