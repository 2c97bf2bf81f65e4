# A file of store version 3 is refused in part if a memory runs out during its import

**Since then.** Store version 5 fixed it by [the mirror rule](../mirror-rule.md): `TestAFileIsImportedWholeInAnyOrderThoughCopiesGoMeanwhile`.

**Showed.** A tester of copies put 500 memories, one with a lifetime of 3 s and 2,000 more, rewrote the first 500, and piped the export into an empty cluster with a pause of 4 s.
The 500 got `conflict`. A busy source that was moved twice met it with no pause. Nothing comes back, and the import exits with 1.

**Cause.** `mayHaveGoneUnderOtherName` fits the copy that has gone to each line without a pedigree whose `created_at` and `updated_at` enclose its time, if that came in another page.

**Not fixed.** It was found too late, so no fix was tried. The one to try: at floor 4, apply `shownOtherwise` in the entry, as the leader's search for very large owners does.
That covers a first move only, since the lines of a second name two clusters.

**Test.** `shard.TestAFileOfVersion3IsImportedWholeThoughAMemoryRunsOutMeanwhile` showed it.
