# Under a policy, a prune made a restored thread break later

**Found by** a tester of the saver's fixes.

**How it showed.** A thread was backed up, pruned and restored, and took new turns. At the deadline that it had at the prune, it raised `NotFoundError`.

**Cause.** Each emptied record got the deadline that a list showed, which was the policy's cap. That is sooner than its own, so it was a shortening, which a restore repeats.

**Fix.** No read shows a record's own deadline. So the prune first puts its mark twice, for the thread's lifetime and until erased. If both get one deadline, a cap ends the thread. The emptied records are then put until erased, and the policy ends them.

**Other ways.** A put into the thread's lifetime would prolong the thread. The pruning saver's own `ttl` may be shorter than the thread's.

**Cost.** One more request, which shortens the mark and so waits for the backup target. Emptied records stay until the thread is deleted if the policy is deleted first.

**Test.** `test_a_prune_under_a_policy_ends_no_part_of_a_restored_thread` in `sdk/python/tests/test_saver_rules.py`.
