# A cluster of one that had run on a copy served its stale original, and refused the current copy at the original's path

**How it showed.** A tester of membership copied a stopped lone node's directory, and had the node confirm a put and an erase on the copy. Started on the original, it served without both.
With the copy renamed to the original's path, it exited with "the store lacks writes". That was a regression from [the fix for a voided witness](lone-node-with-a-voided-witness.md).

**Cause.** The store was compared only with the count that its path last had.

**Fix.** A store is not behind if it fits the witness that the node last ran with. And a start in a directory that is new to the store notes the count that it came with,
in a file `-latest-arrival` for the address and id. A store that still has that count, after the node has run elsewhere, is behind. Neither rule vouches for a disk.

**Cost.** One more small file in the witness folder. To go back to the original after a trial on a copy, the operator must delete the files that the message names.
An older binary does not note where it ran, so a copy that the new binary last ran on is not refused at a path where an older one has run since (by reading).

**Still open.** The original is served if the note is missing or has been replaced: the copy was not of its last state, or ran at another address, on another machine or on an older binary; or a reboot or a third directory came between.
`TestALoneNodeRefusesItsOriginalThoughAnotherClusterRanBetween` shows the last.

**Options not taken.** To refuse whenever the last witness does not fit would stop two clusters from taking turns at one address.
To mark the original's witness from the copy, at any address, would stop an original that runs beside a staging copy.

**Tests.** `TestALoneNodeServesItsCurrentCopyAtTheOriginalsPath`, `TestALoneNodeRefusesTheOriginalOfACopyThatHasRun` and, as a control, `TestALoneNodeServesAfterAnotherClusterHasHadItsAddress` in `internal/io/server`.
