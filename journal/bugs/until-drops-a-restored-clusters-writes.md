# `--until` a time in a restored cluster's first backup drops its writes

**Found by** a tester of the operator's tools.

**How it showed.** A restored cluster served while its first backup ran. A later restore until a time within that backup had none of its 20 puts, named no lack, and made them unrestorable. A later build said only that it lacked writes "if there were some".

**Cause.** `newestUntil` passed over that backup for one of the cluster before, and nothing asked whether a successor had served by then.

**Fix.** The plan is refused if the backup that it passes over is of a restored cluster whose first note is no later than the time. The refusal names the earliest time that has those writes.

**Cost.** To restore the earlier cluster until such a time now takes `--backup` too.

**Test.** `test_a_restore_until_a_time_in_a_restored_clusters_first_backup_drops_no_write`.
