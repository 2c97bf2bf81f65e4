# The recipes for a move indexed hidden items, and dropped who said a memory

**How it showed.** A tester of the clients and connectors copied a `PostgresStore`. An item with `index=False` went to the embedding endpoint and showed in searches. A copy from mem0 lacked `role` and `actor_id`.

**Cause.** An import indexes a line unless it says otherwise. mem0 keeps those fields outside `metadata`.

**Fix.** In a store with an index, a row without vectors is imported unindexed. The copy from mem0 keeps the three fields of the speaker. A store without an index has not recorded `index=False`, so nothing can tell there.

**Test.** `test_postgres_rows_outside_the_index_stay_out` and `test_mem0_memories_keep_their_text_metadata_and_last_day`.
