# An old snapshot was saved again after an erase

**Found by** a tester of the connectors.

**How it showed.** `invoke` with the values and config of an erased checkpoint saved them in the store, in a subgraph, or with a `DeltaChannel` in the thread itself.

**Cause.** The saver found nothing, so LangGraph ran the nodes. Only one kind of save in one namespace knew that the start was missing.

**Fix.** The read itself raises, when a graph starts or is updated from a checkpoint that has gone. No node begins.

**Cost.** None.

**Test.** `test_an_old_snapshot_starts_no_node` in `sdk/python/tests/test_saver_rules.py`, and `test_an_erased_state_does_not_come_back_through_a_subgraph` in `test_saver.py`.
