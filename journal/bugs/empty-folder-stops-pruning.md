# One empty folder stopped the pruning of evidence

**How it showed.** After a crash within a deletion, a part's empty folder stayed in a directory target, and so did every run of evidence from then on.

**Cause.** A folder went only with its last file. The empty one passed for the oldest backup, which was not whole, so its evidence was kept.

**Fix.** A deletion names the folder too, and a directory removes it if it is empty. It costs nothing.

**Test.** `TestADeletionTakesTheFoldersThatACrashLeftEmpty` in `internal/io/bucket`.
