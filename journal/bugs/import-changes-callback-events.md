# Importing the connectors changed what callback handlers got

**Found by** a review of the release. A test that compares two processes found the second case.

**How it showed.** A handler that was removed from a manager during a run went on getting events, and one that was added got none. The same held between a graph's `stream` and its first chunk.

**Cause.** To hand a run down, the store replaced a run manager's list of handlers, which LangChain shares with the caller's manager. The saver copied the caller's handlers at the call of `stream`, where LangGraph does so at the first chunk.

**Fix.** The run's carrier is added to each child, and the parent's list is left alone. The saver copies at the first chunk.

**Test.** `test_handlers_get_the_same_events_with_the_connectors_as_without`.
