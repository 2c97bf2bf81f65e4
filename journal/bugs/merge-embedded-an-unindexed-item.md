# LangMem's merge sent an unindexed item to the embedding endpoint

**Found by** a tester of the clients.

**How it showed.** A merge left a derived item without its indexed field. The gateway's endpoint got its private one, and searches found it.

**Cause.** The copy that keeps a merge beside a delete dropped `index` and `embed`.

**Fix.** Python's `Memory` shows `index`, and the copy keeps it. If the store has an index of its own, a copy without an embedding says `"embed": false`.

**Tests.** `test_a_merge_lets_no_gateway_embed_what_is_outside_the_index`.
