# A raise that waited for the backup target blamed the nodes

**How it showed.** A tester who followed the manual took the target away. The status said that the release could go on. The raise then hung, and said to check the nodes,
which were all up. Without erases, no alert fired for two intervals of backups.

**Cause.** Neither the release's signal nor `waiting_for` looked at the target, and its only metric was the lag of evidence.

**Fix.** A problem with the target is a `wait`, and sets `lethe_cluster_backup_failing`, which has an alert. While the pulse fails, each line that waits for a shard gives the cause.

**Cost.** A script that waits for `go` also waits for a problem that would not hold a raise up, such as a backup that is kept past its retention.

**Tests.** `TestWhatWaitsForTheTargetSaysSo`, and `alerts_test.yml`.
