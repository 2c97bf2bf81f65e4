# A longer retention outdated signed dates

**Found by** a tester who followed the manual.

**How it showed.** The tester got a proof with `backups_until`, and then raised the retention. The erased text was still at the target after that date.

**Cause.** The control group pruned by the present retention, as it applied each entry.

**Fix.** From store floor 8 the control group keeps each former retention, with the time at which it was raised, until its backups are gone. The prune, the sparing after a leap and the receipts go by that.
The pulse carries the list, so that a restore prolongs nothing either. The next backup comes within half of the newest one's retention, since that would otherwise stay as the last.
Below that floor the leader refuses a longer retention while there are backups.

| Not chosen | Why |
|---|---|
| The leader deletes the earlier backups outside the log | The state would list them as complete, and would not spare the last one. |
| Raise the retention in steps | Each new backup is promised the old retention meanwhile, so no step is ever safe. |
| Go by the retention in each manifest | It misses a shorter one that came between. |

**Cost.** Shards know only the last former retention. After two raises, or for an erase in the 2 s before one, a receipt may show a later date than it did. The backups still go by the first. `test_a_receipt_keeps_its_date_through_two_longer_retentions` is expected to fail.

**Tests.** `TestALongerRetentionProlongsNoEarlierBackup`, `TestEachBackupKeepsTheShortestRetentionSinceItWasTaken`, `TestALongerRetentionWaitsForTheFloorThatKeepsTheFormer` and `test_a_restore_prolongs_no_backup_from_before_a_longer_retention`. The simulator raises retentions, and holds each backup to its shortest.
