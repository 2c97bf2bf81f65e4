# A graph that a tool called saved a deleted conversation

**Found by** a tester of the clients.

**How it showed.** After a thread's delete, a node called a tool with a config of its own. The tool's graph saved the messages in another thread and in the store.

**Cause.** The threads around a call were noted only at the start of a chain. The release did not have this.

**Fix.** They are noted at the start of a tool too.

**Tests.** `test_a_helper_in_a_tool_ends_with_its_callers_thread`.
