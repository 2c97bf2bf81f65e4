# Erases on a slow target starve their owner's reads and guards

**Found by** a tester of the fix for [epochs that were given out twice](an-epoch-is-given-out-twice.md), which caused it.

**How it showed.** Workers erased one owner's keys, one after another, on a target that took 150 ms or more for a request. Gets of that owner failed after 10 s, where they had taken 1 ms. At 300 ms, a handle's turns were dropped.

**Cause.** A reply waits for its epoch's evidence, and a read lapses after 750 ms. By its repeat the next erase had applied, so that waited too. Nor could a guard ever name the latest epoch.

**Fix.** Once a shipment has held a reply back for 600 ms, that owner's new erases wait for the replies that are held, and 250 ms more (`node/evidence/pause.go`). The repeats and their puts pass in that pause.

**What was taken back.** The pause began at 375 ms. With 30 ms to the target, the median of two erasers beside a reader then rose from 0.24 s to 0.61 on a busy machine, while a lone erase took as long as in `8f6e57b7`.
A reply there waits for two shipments, which load takes past 375 ms. But repeats reach a validity of 750 ms, so such a wait starves nobody. In simulated time, with shipments of 500 ms, 12 erases passed beside a reader against 19 without. Now as many do.

**What was rejected.** To lower the epoch when a read runs out of time would answer reads, but refuse every guarded put beside such erases.

**Cost.** Such an erase hides its memories later, by 3 s at most. A target that is away ends no shipment, so an outage delays erases only if it begins within 3 s of a slow one.
At 300 ms a request, the worst get took 2.0 s and the worst turn 2.3 s.

**Tests.** `TestErasesOnASlowTargetStarveNoReadAndNoGuard`, `TestReadsThatDoNotLapseDelayNoErase`.
