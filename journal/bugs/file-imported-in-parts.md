# A file from below store floor 4 is refused after a part of it

**Since then.** From store version 5, [the mirror rule](../mirror-rule.md) takes the parts under one `--file` name, and refuses them without it: `TestThePartsOfAnOldFileNeedOneNameOrTheOperatorsWord`.

**Showed.** A tester of copies imported one namespace of a version 3 export into an empty cluster, and then the whole file. Of 3,000 memories 200 arrived, and the rest got `conflict`.
It takes memories that were created in one batch, or a copy that goes between the two imports. Nothing comes back, and the file in its order arrives whole.

**Cause.** The [rule for older files](older-file-from-before-a-re-key.md) brought it in. `mayBeSameRecord` takes an earlier `exported_at` for an older file, which also holds between two pages of one.
`endedContentOf` takes a live copy with the line's `created_at` for its record, but all memories of a batch share that time. The rule stays: the bug before it brought erased memories back.

**Not fixed.** It was found too late, so no fix was tried. The one to try: count a file as older only if the copy's write followed the line's export, less some slack for writes in flight.
That does not hold for a line that came through a third cluster, so it could let an erased memory in, and needs the exchange model's check first.

**Test.** `shard.TestAFileOfVersion3IsImportedWholeAfterAPartOfIt` showed it.
