# A turn that waited for approval undid a clearing

**Seen.** A tester of the adapters kept a `RunState`, cleared the user, and resumed the turn with a new handle. The tool's output and the answer were saved, with the cleared text.

**Cause.** The new handle began after the clearing, and nothing tied it to the first half of the turn.

**Fix.** An output is saved only if the handle holds its call. If the session has not seen the call, it reads the whole thread, whatever its `limit`. An output that the session has read itself passes, so an app may cut a history anywhere and put it back.
This sees only erases that took the call. The tool itself runs before the refusal.
Behind an `EncryptedSession` the first fix saw only envelopes. The session now finds that wrapper on the stack of awaits, and opens the items with its key. To store the calls' ids beside the envelopes would have refused every turn that a released package had paused.

**Cost.** One read of the thread in a resumed turn. Encrypted items are decrypted once more as they are added.

**Test.** `test_a_turn_that_waited_for_approval_does_not_undo_a_clearing`.
