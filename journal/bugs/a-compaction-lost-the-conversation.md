# A compaction lost the conversation

**Seen.** A tester of the adapters found three ways. The app died between two requests. One fact was erased meanwhile, which emptied the session in 27 of 50 races. Or another request appended, which lost 10 of 97 confirmed turns.

**Cause.** `LetheSession` lacked the two hooks by which the Agents SDK replaces a history. So the SDK cleared the thread, which checks no head, and then appended, which a fault or the guard could refuse.

**Fix.** `Log.replace` appends the summary and erases the old keys in one batch, on the head's revision. If that takes over 1,000 operations, the first batch reserves the positions, and the erases come last.
A compaction by hand gets no snapshot from the SDK, so it depends on the head that [its first read](a-compaction-went-by-the-wrong-read.md) saw. The session also has the hook that tells the runner its `limit`.

**Tried or weighed first.** A first position in the head would make any length atomic, but released handles would show the replaced messages.

**Cost.** An erase for each old message, where there was one for the thread. The hooks are inner names, so the package now allows only 0.33 of the SDK.

**Two setups that the hooks missed.** The SDK still cleared and added for a subclass that overrides `clear_session`, and for a compaction by hand around an `EncryptedSession`, whose class has no hook.
The session now sees on the stack of awaits that a compaction is calling, and puts that clear off into the batch of the next add. The same holds for the SDK's rollback.
A refusal would not do: after a failed clear, the SDK pops whatever another request has added. A wrapper of your own that clears in a task of its own hides the caller, and gets a plain clear.

**Test.** `test_whatever_comes_between_a_compactions_requests_loses_no_turn` and its neighbours in `test_openai_session.py`. One compares the hooks with those of `SQLiteSession`.
