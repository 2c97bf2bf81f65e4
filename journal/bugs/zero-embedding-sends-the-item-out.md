# An embedding of all zeros sent the whole item to the gateway's endpoint

**Found by** the developer of [an earlier fix](unindexed-text-was-embedded.md), who left it open.

**How it showed.** A store indexed only `title`, and its model gave zeros for that. The gateway's endpoint got the `passport` field.

**Cause.** The store dropped the zeros, and sent an indexed item without an embedding. A gateway embeds all the text of those.

**Fix.** Unless the index names all of its text, such an item is put with `"embed": false`, and the gateway leaves it alone.

**Tried first.** Saving it unindexed needs no new field. But a fused search then missed it by its words, which `test_an_index` caught.

**Cost.** A gateway of the release refuses that put.

**Tests.** `test_no_field_outside_a_stores_index_is_sent_out_if_its_model_gives_zeros`, and "no gateway may embed an item whose own embeddings are all zeros" in `store.test.js`.
