# JavaScript's snapshot lost a message's content

**Found by** a tester of the clients, who sent 40 kinds of message through a thread of both languages, with and without a snapshot.

**How it showed.** After JavaScript's snapshot of a `DeltaChannel`, Python found no content in a message that was made with `contentBlocks`, and each of its turns failed. A tool's output read as the text `None`.
A text that was cut within an emoji became three replacement characters, and Python could not read the thread. In any channel, Python could not read a thread with a message that was made without content, had a fraction of a token, or had a field of its own in a call of a tool.

**Cause.** A snapshot [in Python's form](a-turn-in-one-language-changed-the-others-messages.md) took the fields that a message was made with, and those need not include `content`. MessagePack's library writes half a surrogate pair as invalid UTF-8. JavaScript validates no message, and Python validates those in JSON.

**Fix.** The form always has the message's content. A message with half a pair has no such form, so its snapshot takes JSON. Python finds the blocks in the snapshots that are stored already, and takes no content for an empty list, as JavaScript does.
A message that validation refuses is taken as it is, as LangGraph does with MessagePack. To drop the unknown fields instead would have lost them at Python's next snapshot.

The tests then failed on the oldest LangChain.js, whose own loader empties an `AIMessage` that was made of blocks, with any saver. The stored JSON is whole, so the saver now hands that loader the blocks as the content.

**Not mended.** A half pair that `623c70bf` has stored in a snapshot still stops Python, until that message is removed.

**A snapshot that takes JSON** spoilt what JSON cannot hold in Python's messages. Released packages could read no new form. So the JSON stays, and those messages' bytes follow in a field that they overlook. Such a snapshot has Python's messages twice.

**Tests:** `both read the content of JavaScript's message` and `a snapshot leaves Python's messages as they are, beside any of JavaScript's` in `saver-with-python.test.js`, and `test_a_snapshot_that_javascript_has_saved_without_contents_has_them`.
