# A thousand failed backups stopped all later ones

**Found by.** It was on the list of known issues without a test.

**How it showed.** With 1,000 listed and all due, none began.

**Cause.** The list shrinks only when a prune ends, and that waits for a new backup.

**Fix.** From store floor 6 a full list drops the due entries other than its first, its last and the last complete one. A prune goes by what the target has, and receipts by the first.

**Test.** `TestAThousandFailedBackupsDoNotStopTheNext`.
