# A patch that a failed read had cut short

**Seen.** In simulator seed 385, at `b111bd3e`, a restore was refused: nothing showed an owner's first erase. A change to the workload had dealt that seed anew.

**Cause.** A snapshot's reader gives no error. A failed read looks like the end of the rows, and `Close` reports it.
A backup's part counts only by an entry that is logged after that. But a [patch](../increments.md) has no entry, and its last step published it before the snapshot was closed.
The leader's disk failed, it published a patch with no rows, and only then stopped. Restores began from that patch.

The refusal was luck. Without an erase on each side of the patch, the restore would have lacked the shard's records and said nothing. No release had this bug.

**Fix.** Publishing is a step of its own, after the snapshot has closed well. `TestAPatchThatAFailedReadHasCutShortIsNotPublished` failed before, and catches the planted bug `short-patch-is-published`.

**Others of its kind.** Transfers, digests, re-keys, looks and replies all close their snapshot first. But an index goes back on its shelf before that, and a search on memory alone
has no snapshot to close. It could have used a short index until the process ended, so it now asks the store whether any read has failed. No short answer was seen.

**Wrong guess.** The erase came 0.1 s after the backup, so the first suspect was a note that had been left out by its time.
