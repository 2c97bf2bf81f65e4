# A pop with the wrong key erased a session

**Seen.** A tester who studied other projects' bugs popped one item through an `EncryptedSession` with another key. It gave `None`, and all six items were erased.

**Cause.** The SDK pops until it can read an item, unless the session has a hook that checks before it removes.

**Fix.** `Log.pop` takes a check, and calls it between its read and its batch. The batch depends on that message's revision.

**Test.** `test_a_pop_with_the_wrong_key_erases_nothing`.
