# A longer retention outdates signed dates (open)

**How it showed.** A tester who followed the manual got a proof with `backups_until`, and then raised the retention. The erased text was still at the target after that date.

**Cause.** The control group prunes by the present retention, as it applies each entry.

**Why it is open.** Each backup must keep the retention under which it was taken. That changes the stored state and the effect of log entries, so it needs store version 8.
These ways round that were weighed, and not built:

| Way | Why not |
|---|---|
| Refuse a longer retention while there are backups | The only way to get one would be to delete all backups. |
| The leader deletes the earlier backups outside the log | The state would list them as complete, and would not spare the last one, or one from before a leap of the clocks. |
| The leader logs the short retention again for a moment | Proofs of that moment would sign wrong dates, and nothing stored says when it is due. |
| The leader holds the call back, or raises the retention in steps | Each new backup is promised the old retention meanwhile, so none of the steps is ever safe. |

Version 8 needs one field in each kept backup, its latest end, which a shorter retention lowers and a longer one leaves. The prune and `backups_until` then both go by that.

**Test.** `TestALongerRetentionProlongsNoEarlierBackup`, which is expected to fail.
