# A stall is taken for a full link

**Found by** a tester of the lanes' windows. It is open, and `8f6e57b7` does not have it.

**How it showed.** A gateway served 600 gets a second from six nodes, through a proxy with a round trip of 200 ms. Five times, the link stalled for 1 s in 4. Each run has 21,000 calls.

| The gateway | Failed calls | The slowest 1% in the worst 5 s |
|---|---|---|
| `8f6e57b7` | 0; 0 | 1.4; 1.5 s |
| With [the intake](../../internal/session/intake.go), but no lane's window | 0; 0 | 2.4; 2.4 s |
| With both, as now | 578; 1,801 | 8.7; 7.0 s |
| The same without stalls | 0 | 1.0 s, at the start |

No call failed at a third of that rate, or with a round trip of 70 ms, but the slowest took over twice as long as with `8f6e57b7`.
On a link whose round trip varied between 40 and 840 ms, 83% of 200 gets a second were refused, against 56%, in one run each. That is [the longer route](a-longer-route-is-taken-for-a-queue.md), made worse.

**Cause.** All the replies of a stall are late, and each takes from [the lane's window](full-links-carry-lapsed-replies.md), which caps its limit. The window can double in a round trip,
but the limit rises only by a factor of 1.4 for each burst of replies. On a long route the backlog of one stall has not cleared by the next.

**Tried.** Each reply that had not queued also raised the limit by one, up to the window or 128. No call then failed in two runs, and the slowest 1% took 4.0 and 4.5 s.
But a crowd then overran a new leader's link, of which 0.89 was of use where `TestACrowdFillsEachLeadersLinkWithValidReplies` demands 0.95. So that was left out.
Not tried: to do so only for a window that the lane has not taken from another, or to narrow once for all that were sent together.

**Test.** Expected to fail: `TestALongRouteThatKeepsStallingFailsNoCall`. It passes without the lane's window.
