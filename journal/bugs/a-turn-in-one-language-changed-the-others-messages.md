# A turn in one language changed what the other had saved

**Found by** a tester of LangGraph in both languages, and a tester of the listed limits. One JavaScript turn emptied the sets in Python's earlier messages, and spoiled their bytes and infinities.
A step that changed one field of an order rounded its 64-bit id. A tool's argument of `1e20` from JavaScript failed every later Python turn.

**Cause.** A step serializes each item of a list that it has changed, and the other language's bytes never matched. So all were saved again, as far as this language could read them.

**Fix.** An item keeps its stored bytes if it equals what those bytes load as. A subgraph's first values are compared with the root's.
JavaScript compares the objects too, since its JSON has one text for `Infinity` and `null`. It notes each integer that it has rounded, and [saves its digits](a-long-integer-stopped-both-languages.md).
The readers now keep a leading U+FEFF, take a very large number for a float, take a missing count of tokens for 0, and undo LangChain.js's escape of the key `lc`.

**Rejected.** Reading a `bigint`. LangGraph.js's serializer cannot write one, and `JSON.stringify` throws on a message that has one.

**What failed first.** A subgraph's input checkpoint has an empty list, which hid the root's messages.

**Cost.** A run loads and serializes the other language's items once more. A thread of one language pays a look at each item's type.

**Snapshots.** A `DeltaChannel`'s snapshot is a single item, so JavaScript wrote all of it anew. One that has messages of Python now takes Python's own form, in which each unchanged message keeps its bytes. To skip such snapshots would have made every read replay the whole thread.
It still takes JSON if one of JavaScript's own items has no such form: anything but a human, AI, system or tool message with plain fields, or one with an integer that JavaScript has rounded.

**Tests:** those on messages and values in `saver-with-python.test.js`.
