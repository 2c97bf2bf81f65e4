# A cluster of one that had run on a copy served its stale original, and refused the current copy at the original's path

**How it showed.** A tester of membership copied a stopped lone node's directory, and had the node confirm a put and an erase on the copy. Started on the original, it served without both.
With the copy renamed to the original's path, it exited with "the store lacks writes". That was a regression from [the fix for a voided witness](lone-node-with-a-voided-witness.md).

**Cause.** The store was compared only with the count that its path last had.

**Fix.** A store is not behind if it fits the witness that the node last ran with. And a start in a directory that is new to the store notes the count that it came with,
in a file `-latest-arrival` for the address and id. At first that held one count, and a new store at the address deleted it; now it is a list, and stays. A store that still has that count, after the node has run elsewhere, is behind. Neither rule vouches for a disk.

**Cost.** One more small file in the witness folder. To go back to the original after a trial on a copy, the operator must delete the files that the message names.
An older binary does not note where it ran, so a copy that the new binary last ran on is not refused at a path where an older one has run since (by reading).

**Left open then,** until [marks](../copies.md) and [the target](stale-original-beside-its-target.md) told more. The original is served if it has no such note. `TestALoneNodeRefusesItsOriginalAfterAReboot` shows the first row.

| The copy | Why no fix exists |
|---|---|
| Ran before a reboot, on another machine or on an older binary | The original's directory and the witness folder hold what they would if that copy had never run, or had been another cluster. A lone node has nobody to ask. |
| Ran at another address | So does a staging copy, beside which the original must go on. |
| Was not of the original's last state | Each then has writes that the other lacks, so to refuse the original would lose the others. |

A second tester showed that the note is heeded only in the start that voids the original's witness. So the original is served at another path, or after that start was killed.

**An attempt that failed.** To heed the note at every start. On real processes the original was then refused at another path. But so was a second trial from one saved copy,
which is ordinary use and looks the same, and so was the return to the original on purpose (`TestALoneNodeRefusesTheOriginalOfACopyThatHasRun`).
The marked test passed only because its reboot keeps the note. A real one empties the witness folder, so all of the table would stay.

**Options not taken.** To refuse whenever the last witness does not fit would stop two clusters from taking turns at one address.
To mark the original's witness from the copy, at any address, would stop an original that runs beside a staging copy.

**Tests.** `TestALoneNodeServesItsCurrentCopyAtTheOriginalsPath`, `TestALoneNodeRefusesTheOriginalOfACopyThatHasRun`, `TestALoneNodeRefusesItsOriginalThoughAnotherClusterRanBetween` and, as a control, `TestALoneNodeServesAfterAnotherClusterHasHadItsAddress` in `internal/io/server`.
