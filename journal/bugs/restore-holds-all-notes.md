# A restore held every note in memory

**How it showed.** A million erases since the backup took a node of 256 MB to about 600 MB.

**Fix.** Journals are fetched a few thousand notes at a time. The plan keeps only the notes about whole shards. A loader keeps those of the lowest places that it has yet to load, 131,072 at most, and reads the journals again for the next.

**Cost.** A million notes take about nine readings. One owner's notes are still held together.

**Measured** once each, on a real node of 256 MB with a million erases. Over 1,000 owners it peaked at 158 MiB. With one owner it peaked at 1,683 MiB, since the loader made four copies of that owner's notes. Without those it peaked at 267 MiB.

**Option not taken.** Sorting them on disk would read once, but the core has no files, and each would be one more place for a purge to reach.

Another way was designed and not built: read a crowded owner's erases again for each chunk of rows, and keep only the scopes that those rows ask for. That is a second proof beside the first, and would leave that owner's deadlines and cascades unbounded.

**Tests.** `TestARestoreTakesALongJournalInParts`, `TestARestoreLoadsTheSameHoweverFewNotesItHolds` and `TestASheafKeepsWithinItsLimit`. The simulator restores with 8 notes at a time.

**Fixed** for one owner's erases too, in store version 7: [a million take 81 MB](../increments.md). `TestASheafKeepsWithinItsLimitForOneOwner` shows it.
