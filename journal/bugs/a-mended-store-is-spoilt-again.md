# A mended store was spoilt again, and a snapshot brought erased values

**How it showed.** A tester of the upgrade's fixes had version 6 [spoil two of three stores](an-old-binary-harms-a-newer-store.md), which this build then mended.
After a roll back to `8f6e57b7`, 480 erases and a roll forth, each of the two had lost 81 live values and kept 81 erased ones.
In another run, a node of this build was rebuilt from spoilt peers that still ran `8f6e57b7`. It kept 190 erased values, also after they were upgraded and mended.

**Cause.** The mending left two values in a page, which only this build handles. And it ran only for a store without the latch, so once.

**Fix.** The mending sets each value of a shared page anew, so the next write-back gives it its own, by either release. A snapshot that brings such an annex is mended before its shard goes on.
The latch is deleted meanwhile, so that after a crash the start does it.

**Cost.** Only for spoilt annexes: they are read twice, and their shared pages are rewritten. For a snapshot that happens on the node's loop. A start after a crash amid a snapshot's switch scans the roots.

**Tests.** `TestNoMendedValueSharesItsPage`, `TestSpoiltAnnexesAreMendedWhenTheyArrive`.
