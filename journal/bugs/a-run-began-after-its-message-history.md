# A run began only after it had fetched its message history

**Found by** a tester of the clients and connectors. A `RunnableWithMessageHistory` saved for an owner who was erased during its `get_session_history`, and put back a deleted item that this function had read.

**Cause.** The class calls that function as it merges its config, before any chain starts. The run began with the chain.

**Fix.** In Python the merge begins the run, and the merged config carries it. In TypeScript a binding's `stream`, `streamEvents` and `batch` begin it, as its `invoke` did.

The `config_factories` of a Python `RunnableBinding` were [covered later](work-that-a-hub-started-had-no-guard.md).

**Tests:** `test_a_run_begins_before_its_message_history_is_fetched`, "a run begins at its stream, before its message history is fetched" and its siblings, and `test_a_run_saves_nothing_for_an_owner_erased_during_its_config_factories`.
