# Three faults of a node that is unsure of the present

All came with the [two times](two-seconds-and-few-clocks.md) that such a node keeps.

| How it showed | Cause | Fix |
|---|---|---|
| In a draft's run of seed 1913, a batch lost its reads to `not_repeatable` outside any fault. Two sound clocks, 1 s apart, are enough. | Its reply showed a record that had expired by the later clock, and so had no validity. The writes had applied by then. | While the two times are over 150 ms apart, the leader runs a batch's reads first. If they show such a record, it refuses the batch unlogged, and the client tries again. |
| A write applied after a read past its not-after time had missed it. | The new leader allowed 1.2 s for its predecessor's clock, but counted from its earlier time, which may itself be 1.2 s behind. | It counts from its later time. |
| With one node down and one clock a year off, the two times moved apart by 1 ms a second, for ten minutes. | The bounds allowed for either end being wild, and so went by the silent node's old sample. | A clock that agrees with no other is the wild one, and the rest are sound. |

**Not taken.** Running a batch's reads again once the record has expired: they could then contradict its own conditions.

**Cost.** On such a node a batch's reads run twice. A short-lived record that is saved between the two runs can still make the reply lapse, as any expiry can.

Seed 1913 takes that course at no commit that was tried. Seed 1000009242 does at `f64a0a6`, and passes there with this fix alone.

**Tests.** `TestTwoClocksCostNoBatchItsReads`, `TestTheEarlierOfTwoClocksLogsNoWriteThatAReadHasSettled` and `TestAPlainlyWildClockLeavesNoDoubtAboutTheOthers`.
