# With few clocks, a record went up to 2.2 s early

**How it showed.** Two nodes started while the third was down, with clocks at -0.5 s and -1.65 s. Later all three were at +0.5 s. On real processes a record with a lifetime
of 15 s was gone 12.86 s after its put was sent. Old samples did the same after minutes without a quick round trip. The checker had been taught to allow it.

**Cause.** A node that is unsure of the present [stamps by the earliest time](two-seconds-and-few-clocks.md) that may be right. The true one may be the latest.

**No choice of stamp mends it.** Two clocks that are 1 s apart leave 2 s for the true time, since either may be the wild one. A later reader's clock adds 1 s, and its reply 0.75 s.
That is 3.75 s, and the two promises leave 3.2 s: 1.2 s before the deadline and 2 s after it.

**Fix.** A call takes time, and its lifetime may begin at any moment of it. So a request that gets a stamp waits for as long as the node's two times are apart. The earliest time has then
reached what the latest was at the request's arrival: the stamp is no earlier than a sound clock at the send, and no later than one at the answer. The request counts as arriving after the wait,
and its reply's validity grows by the wait. No entry or message changes. The same record then lived for 14.02 s.

A reader that polls can see that the write applied only after the wait. Counted from that moment the lifetime is still short, and by the sum above it must be.

| Considered | Why not |
|---|---|
| Refuse while the doubt is wide | Two sound clocks may be 1 s apart, and must serve while the third node is down. |
| Stamp by the later time | The stamp is also the shard's logged time, which would expire other records early. And this one would outlast the 2 s. |
| Mark such rows, and have readers wait out their last second | It needs a new row, entry, backup and export, and cannot work below store floor 4. |
| Let erases skip the wait | A put that follows one in the log would be stamped before that erase was sent. |

Harsh seed 1002000045 then showed that `needs_floor` came only after the wait. Its caller had tried the node that was down by then, and got `outcome_unknown`. That refusal now comes first.

**Cost.** While a node hears fewer than three fresh clocks, its writes and renewing reads take longer by the distance between the two: 1.15 s in the case above.
A released Go client or gateway takes no read's reply after 750 ms, so its renewing reads are `unavailable` while that distance is greater.

**Tests.** `TestTwoClocksCutNoLifetimeShort`, `TestAWaitMakesUpForOldSamples`, `TestTwoClocksDelayNoRefusalForTheFloor`, `TestARenewingReadMayBeHeldBeyondTheLongestValidity`. The checker allows 1 s in every seed again.
