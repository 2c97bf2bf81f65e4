# A killed leader's half-written part keeps its room

**Found by** a tester of the operator's tools. With room for 2.3 backups and a kill 40% into the second, each new try filled the target.

**Cause.** Only the job that failed deletes its own part.

**Open.** No fix was tried. A new try could delete its shard's earlier parts, once none of them can be logged any more.

**Test.** `test_a_backup_completes_through_a_restart_on_a_target_with_room_for_two`.
