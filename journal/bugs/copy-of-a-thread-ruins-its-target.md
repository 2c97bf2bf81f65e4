# A copy of a conversation changed its target, or was empty

**Found by** a tester of the connectors, and one who read the code against its dependencies.

**How it showed.** A second copy replaced the target's own messages, and one that was taken back erased the first. A copy beside a prune had no root checkpoint. One of a thread with many channels was too large.

**Cause.** It put with no condition, took back every name that it had meant to put, and checked only the highest head. Its batches did not count a head's fields.

**Fix.** The target must be empty, and no put may replace a record. It takes back only its own revisions, starts again if the source is pruned meanwhile, and counts whole values.

**Cost.** A repeated copy gets `ConflictError`, until the target is deleted.

**Test.** `test_a_copy_needs_an_empty_target`, `test_a_copy_beside_a_prune_has_the_conversation`, `test_a_copy_in_several_requests_is_taken_back` and `test_a_thread_with_many_channels_is_copied` in `sdk/python/tests/test_saver_rules.py`.
