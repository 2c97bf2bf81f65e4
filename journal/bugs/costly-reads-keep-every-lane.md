# Costly reads kept every lane, and below store floor 3 stalled the nodes

**How it showed.** Two lists with 256 conditions, over 20 values of 1 MB and 190 levels each, failed every other tenant's searches for as long as anyone watched, though
their callers had gone. Below floor 3, such a list in a batch with a put ran on every replica's loop, and nothing was served.

**Cause.** A read's pace counted stored keys, and so did a leader's trial. A filter passes over a value once for each condition and level, and neither saw that. No read had an end.

**Fix.** A filter, a text search and each scan of a batch tell a `search.Pace` what they are about to examine. By that a read becomes huge and leaves the ordinary lanes.
While other owners wait there, it starts again behind them after 2 s, then after 4 s, and so on. It ends a minute after it arrived, with `too_large`, or with `outcome_unknown` beside writes that stand. Below floor 3 the trial refuses a batch whose scans examine over 64 MiB.
A batch with a filter first waits for its owner's earlier writes, or the trial would not see them.

**Cost.** A search or filter over more than 8 MiB that takes 20 ms now uses the lanes of huge reads, which are a quarter of the cores. No read may take over a minute.
One of over 2 s can do its work up to three times while others wait. Speed was not measured.

**Not chosen.** To end a huge read as soon as another owner waits would let none finish under load. A deadline in the request would change its form.

**Tests.** `TestAbandonedReadsKeepNoLane` and `TestACostlyReadKeepsNoLargeOwnerWaiting` in `internal/verify/faults`, `TestAHugeReadEndsWhenNobodyWaitsForIt` and `TestAHugeReadGivesOthersTheirTurnEverMoreSeldom` in `internal/node/read`, and
`TestBelowTheFloorALeaderLogsNoBatchWithACostlyFilter` and `TestBelowTheFloorAFilterIsTriedOnThePutsThatWaitAheadOfIt` in `internal/node`.

**Found by.** A review of the guards of `0a752e6`.
