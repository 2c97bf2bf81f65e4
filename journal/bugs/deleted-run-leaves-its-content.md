# A delete of runs left their content, or took other runs'

**Found by** a tester of the connectors, a tester who read the code against its dependencies, and a tester who followed the others' leads.

**How it showed.** A deleted run's answer to an interrupt was still shown, and overrode the next. Its messages stayed in a transcript. `delete_for_runs([None])` deleted every checkpoint without a run id.

**Cause.** It went by heads alone, but a run's first writes lie under the checkpoint before. A transcript was kept whole if any head named it. Ids were compared as `str` gave them.

**Fix.** Writes and heads hold a hash of their run's id. A head leads only to the entries below it. `None` is refused. Where an older saver's writes may be the run's, the delete is refused.

**Cost.** About 40 bytes a record. The call reads all threads once more, to see that nothing has come meanwhile.

**Test.** `test_a_deleted_run_leaves_nothing`, `test_a_run_does_not_build_on_the_writes_of_a_deleted_one` and `test_no_run_is_called_none` in `sdk/python/tests/test_saver_rules.py`, and `test_its_run_is_deleted_whole_or_not_at_all`.
