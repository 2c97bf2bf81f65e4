# A killed leader's half-written part keeps its room

**Found by** a tester of the operator's tools. With room for 2.3 backups and a kill 40% into the second, each new try filled the target.

**Cause.** Only the job that failed deletes its own part.

**Fix.** A job that fails also deletes every unfinished part of that backup whose shard has begun a later one. A part is logged only after its index, and by a leader that still leads, so such a part can never count.

**Tests.** `TestAFailedPartTakesUnfinishedEarlierOnesWithIt` and `test_a_backup_completes_through_a_restart_on_a_target_with_room_for_two`.
