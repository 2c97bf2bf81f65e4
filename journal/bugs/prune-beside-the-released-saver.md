# A prune ruined threads beside the released saver, and failed good calls

**Found by** a tester of the saver's fixes.

**How it showed.** A turn of the saver of store version 5 succeeded beside an update and a prune, and the thread then raised `NotFoundError`.
After any prune, that saver's `delete_for_runs` raised `zlib.error` for all owners. In today's saver, `update_state(..., as_node="__copy__")` raised `StaleEpochError`.

**Cause.** The released saver checks only that a parent is there, which an emptied head is. It also opens every head of every thread to find a run.
LangGraph saves a fork under the latest's parent without the run's config, and only a run could follow a pruned parent.

**Fix.** A prune leaves a thread for a day after the released saver's last checkpoint there. An emptied head keeps its run's id in a form that the released saver opens. A fork may follow a pruned parent.
The released saver's delete of a thread's only run left today's marks, and the thread raised `NotFoundError`. One that has nothing but marks now reads as new, since all its content has been erased.

**Other ways.** Without the limit of a day, no thread from before the upgrade could ever be pruned. A head that the released saver takes for lost would make its deletes skip pruned runs with no error.

**What that left.** A prune cannot see a released saver's run that has saved nothing, or nothing for a day. That saver's `list` cannot skip a head, and an empty checkpoint in its place would be a wrong answer.
The released saver's only check is that its parent's name is live, and a restore repeats whatever ends a name.

**Tried.** A prune that leaves the channels' values keeps that thread. But `delete_for_runs` then left a run's text behind, and a prune freed no state. To empty the values at a prune a day later would not mend that: emptied heads can expire first, and then nothing leads to them.

**The end of it.** A prune now needs store floor 7, which [fences the released savers](../packages-in-the-fleet.md). The day of waiting is gone.

**Test.** `test_a_prune_beside_its_run_keeps_the_thread` and `test_it_is_fenced_before_any_thread_is_pruned` in `sdk/python/tests/test_saver_of_release_5.py`, and `test_the_latest_checkpoint_is_forked_after_a_prune` in `sdk/python/tests/test_saver_rules.py`.
