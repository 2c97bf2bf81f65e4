# The saver's calls shared unsaved records and a mutable cache

**Found by** a tester of the connectors, and one who read the code against its dependencies.

**How it showed.** A `get_state` in a node replaced 25,223 of 30,004 saved items by copies of others. Tasks that shared a subgraph got a false `StaleEpochError` in over half of their runs.
A cancel lost writes for which `aput_writes` had returned. A message whose artifact changed only its shape was saved as the old one.

**Cause.** To save commits, a call handed its records to a later one and returned. To save serializing, a cache knew messages by `marshal`, which writes any buffer as bare bytes. A reader changed that cache while a save used it.

**Fix.** Both are deleted. Each call sends its own records, and every item is serialized at every save. A run remembers only what is committed.

**Cost.** Requests for a turn of one node with `durability="sync"`, over 50 turns, with the other fixes of the saver:

| Channel | Before | After |
|---|---|---|
| Plain | 3.1 | 6.1 |
| `DeltaChannel` | 9.1 | 10.0 |
| `TranscriptChannel` | 5.2 | 9.0 |

The stored bytes rose by 1.4 to 1.9%.

**Test.** `test_each_save_is_committed_when_it_returns`, `test_tasks_side_by_side_may_share_a_subgraph`, `test_a_read_beside_a_save_changes_no_item` and `test_a_message_that_changes_only_a_type_is_saved_anew` in `sdk/python/tests/test_saver_rules.py`.
