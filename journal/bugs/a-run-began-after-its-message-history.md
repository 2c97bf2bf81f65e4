# A run began only after it had fetched its message history

**Found by** a tester of the clients and connectors. A `RunnableWithMessageHistory` saved for an owner who was erased during its `get_session_history`, and put back a deleted item that this function had read.

**Cause.** The class calls that function as it merges its config, before any chain starts. The run began with the chain.

**Fix.** In Python the merge begins the run, and the merged config carries it. In TypeScript a binding's `stream`, `streamEvents` and `batch` begin it, as its `invoke` did.

**Not covered** are the `config_factories` of a Python `RunnableBinding`. The merge of every binding is not wrapped: it also serves calls such as a graph's `get_state`, which can hand the config back, and a later call with that would join an old run. From store floor 7 an owner's erase [closes the owner](../closed-owners.md), which ends this for that erase. For clearings and narrower erases it is a stated limit.

**Tests:** `test_a_run_begins_before_its_message_history_is_fetched`, "a run begins at its stream, before its message history is fetched" and its siblings, and `test_a_run_saves_nothing_for_an_owner_erased_during_its_config_factories`.
