# mem0's delete by keys left what was derived from an expired memory

**Found by** a tester of the adapters' fixes.

**How it showed.** A program derived a profile from a memory, which then expired. `delete_all` by its `run_id` left the profile.

**Cause.** That delete erases the keys that it lists, and no list shows an expired one.

**Fix.** Each memory is derived from up to four anchors in `mem0/scopes`: for its `user_id` alone, and with each choice of its `agent_id` and `run_id`. They live for a millisecond, but stay among the ancestors of all that is derived from the memory. The delete erases its anchor too.

**Weighed first.** To erase every expired ancestor would take what other `user_id`s have derived. An index of keys by scope would keep a trace of each expired memory for ever.

**Cost.** One to four small puts in the batch of each add. Memories now show as derived, and an add saves its messages five to a batch.

**What cannot be fixed.** A memory that a released package has saved has no anchors, and once it has expired nothing says whose it was. `test_a_delete_by_keys_takes_what_was_derived_from_an_expired_unmarked_memory` is expected to fail.

**Test.** `test_a_delete_by_keys_takes_what_was_derived_from_an_expired_memory`.
