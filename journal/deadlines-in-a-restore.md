# Deadlines in a restore

**Problem.** Evidence told only what ends a record sooner. So a restore [dropped live memories](bugs/restore-drops-live-memories.md).

**Decision.** From store floor 6 a note can also state a record's present deadline and thread. A restore takes each record through its notes in order (`backup/deadlines.go`).
A deadline that has passed is final, and the backup's own is never exceeded. Every shortening still waits for its note, so a missing extension can only lose a write, and nothing waits for one.

| Option | Why not |
|---|---|
| Note every extension | Each put with a lifetime, and each renewal, would reach the target. |
| A flag on a shortened row | A thread that was shortened once would leave notes for good. The row has the time of its last shortening, and notes end once the backups from before it have gone. |
| A key beside the row | A put would have to read it, and followers now apply most puts without reading. |
| Let an extension pass the backup's deadline | An old value would outlive its own deadline by that of a newer one. |

**What the first draft missed.** Below floor 6 a record leaves its thread without a note, so an extension may lift no shortening of a thread from then. A restored cluster has the backup's threads and sources again,
so a second restore of that backup begins anew at that point. And a note's deadline is a date, which "until erased" is not: the first extension stopped the shard in a test.

**Through another restore.** A cluster that was restored from a later backup caps each record by that one, and leaves no note of it. At first a restore of an older backup therefore ignored extensions,
and [dropped live memories](bugs/older-backup-after-a-restore-drops-memories.md). But the notes up to the later backup already say what that one holds, and its manifest says where they end (`backup/bases.go`).
Two other ways were weighed and not built: reading the later backup beside the older, which may be damaged, and having a restore note each deadline that it lowers.
Only one thing [cannot be worked out](bugs/older-backup-revived-a-record-that-changed-threads.md): which records that restore took out of their threads. So it notes those.

**Cost.** A shortened row takes 8 more bytes. Until the older backups have gone, each of its extensions leaves a note. A note of new ancestors has a hash for each, and for each of their namespaces. Nothing was timed.
