# After many re-keys there and back, one import stalled all nodes

**Found by** a tester of crashes and hangs. A tester of the engine's fixes found the same with a large guard, after four re-keys.

**Cause.** For each step that fits a line's name, the whole history was walked again, to the same two names. A guard's name is walked four times, and the leader counted one.

**Fix.** A walk ends where an earlier one has been, and the leader counts four. The answers and their order must not change, since old entries rest on them.
So the new walks were held against the old on 30,000 random histories. That caught the first attempt, which lost the holders of a name that a rollback had withdrawn.

**Tests.** `test_an_import_stalls_no_node_after_many_rekeys_there_and_back`, `test_a_large_guard_stalls_no_node_after_a_few_rekeys`
