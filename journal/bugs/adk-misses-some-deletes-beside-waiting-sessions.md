# Open: ADK's guard misses some deletes, and refuses some turns

**Found by** a tester of the fixes for turns that read before their first event. They came after the last change of code, so no fix was tried.

| How it shows | Cause | Lead | In the 0.7 package |
|---|---|---|---|
| A task reads two sessions and starts two tasks. One appends and recalls a memory, the other deletes that, and the first still saves its text. | Both inherit the waiting visits, so the delete counts as the turn's own. | Excuse only what the deleter's context has recalled. | Refused, rightly |
| A turn recalls a memory and reads another session. After that memory's delete, `add_memory` saves its text. | The save passes over waiting visits. | Include those whose turn is unfinished. | The same |
| From the ninth session of a job on, an erase by key of one event of another is missed. | Those hold only one record of it. | | Not compared |
| A job reads 280 sessions, deletes 266 and appends to the rest. Eight appends are refused. | Its own deletes count among the records that have vanished. | Do not count them. | Served |
| A turn deletes a memory that it has recalled. Any other erase of that user then ends it. | It refuses where it could check the memory's sources. | Check them. | The same |

The same tester found that a worker with a handed guard cannot start a thread over during any re-key of namespaces, since the packages demand equal eras.

**Tests.** Expected to fail: `test_a_siblings_delete_of_a_recalled_memory_ends_a_turn` and `test_a_turn_adds_no_deleted_text_before_its_first_event`. The rest have none.
