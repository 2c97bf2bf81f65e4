# Text that the caller kept out of the index was searched, and sent to the embedding endpoint

**Found by** a tester of the connectors, in both stores, and a tester of the listed bugs, on LangGraph's routes.

**How it showed.** A put with `index=["title"]` sent its `passport` field out. So did a store's put with `index=[]`, or without the indexed field.

**Cause.** An item is indexed whole or not at all, and every list of fields was taken for "whole".

**Fix.** An item with nothing to index is saved unindexed. Where no index of the store can honour a list, one that leaves out a field that may hold text is refused.

**Not taken.** To honour such a list, the search by text would have to store it, which is a new stored form.

**Cost.** Those puts are refused. With `fuse`, a store no longer matches the text of an item that lacks its indexed fields.
It missed [embeddings of all zeros](zero-embedding-sends-the-item-out.md).

**Tests.** `TestEveryRoute`, `test_an_item_with_nothing_to_index_is_not_indexed` and its TypeScript twin.
