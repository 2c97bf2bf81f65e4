# A restore after a delete of runs left a dead thread

**Found by** a tester of the clients.

**How it showed.** A run, a backup, another run, a delete of the first, a restore. The thread had no checkpoint and raised `NotFoundError`, and no delete of runs reached its message.

**Cause.** The delete spared the mark and the values that the later run had taken over. The backup lacked that run.

**Fix.** A delete of runs erases the mark and puts it anew, so a restore of an older backup drops it. Values and appends carry their run's tag. A thread with only such records and no mark reads as new, and a delete of their run empties them. A save of several requests checks that its first values are still whole.

**Still open.** The text stays stored until the delete is repeated, which [no design can avoid](../asking-the-operator-about-old-data.md#what-is-left). Erasing the shared values would ruin the thread in a backup that has the later run. Records of an older saver have no tag, so such a thread still raises until `delete_thread`: it looks just like one that has lost its heads.

**Tests.** `test_a_restored_thread_whose_runs_were_all_deleted_starts_anew`, `test_a_thread_that_loses_its_heads_after_a_delete_of_runs_does_not_pass_for_a_new_one` and `test_a_delete_within_a_save_of_several_requests_leaves_no_part`. `test_its_restored_thread_whose_runs_were_all_deleted_starts_anew` is expected to fail.
