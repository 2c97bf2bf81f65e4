# A copy beside a run lost a turn of a subgraph

**Found by** a tester of the saver's fixes.

**How it showed.** The copy had a turn's answer, but its subgraph had no memory of that turn. It took 6 of 20 copies of a thread of 250 turns.

**Cause.** The copy listed the heads first and all else afterwards. So it took a task's writes without the subgraph's heads that were saved before them.

**Fix.** It lists the heads once more, and leaves out all that was saved from the first head on that it had missed.

**Other ways.** To begin again after each save would starve the copy of a busy thread, and older savers move no mark.

**Cost.** One more listing of the heads.

**Test.** `test_a_copy_beside_a_run_has_no_answer_that_its_subgraph_lacks` in `sdk/python/tests/test_saver_rules.py`.
