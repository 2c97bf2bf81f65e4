# A chain with a config of its own outlived its caller's conversation

**Found by** a tester of the fixes to the saver's deletes.

**How it showed.** A node called `prepare | helper` on a second thread. Its own thread had just been deleted, and the helper saved the deleted messages. A helper that was called directly was refused.

**Cause.** The threads around a call travelled only in `configurable`, which a given config replaces. Only a graph's call put them back.

**Fix.** Each chain notes them at its start, and the handler that carries the run carries them too.

**Tests.** `test_a_helper_in_a_chain_ends_with_its_callers_thread`, `test_a_tool_with_a_config_of_its_own_is_within_its_callers_thread`.
