# A restore held every note in memory

**How it showed.** A million erases since the backup took a node of 256 MB to about 600 MB.

**Fix.** Journals are fetched a few thousand notes at a time. The plan keeps only the notes about whole shards. A loader keeps those of the lowest places that it has yet to load, 131,072 at most, and reads the journals again for the next.

**Cost.** A million notes take about nine readings. One owner's notes are still held together.

**Option not taken.** Sorting them on disk would read once, but the core has no files, and each would be one more place for a purge to reach.

**Tests.** `TestARestoreTakesALongJournalInParts`, `TestARestoreLoadsTheSameHoweverFewNotesItHolds` and `TestASheafKeepsWithinItsLimit`. The simulator restores with 8 notes at a time.
