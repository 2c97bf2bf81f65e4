# A config with its `thread_id` at the top escaped the saver's guard

**Found by** a tester of the clients and connectors. With `graph.invoke(input, {"thread_id": ...})`, a node saved a message after its thread's delete, an erased owner's snapshot ran its nodes, and `delete_for_runs` deleted nothing.
The release had the last two. Fixes after it had caused the first.

**Cause.** LangGraph moves a config's unknown keys into `configurable`. The saver's wrappers run before that, and looked only there.

**Fix.** They read a config as LangGraph does. They still hand it on as it came, since a `thread_id` inside `configurable` makes a nested graph drop what it inherits.

**Test:** `test_saver_flat_config.py`.
