# Open: two gaps in ADK's guard, and two refusals

**Seen.** The adapters' fixer found these by reading or by trial, and a tester of those fixes showed each in a test.

| Bug | Cause | Why it is open |
|---|---|---|
| A turn saves what it read from a deleted session | Each read of a session has its own handle | If turns held every read, an app that reads a session and then deletes it could no longer append to any other that it keeps |
| A task that outlives its turn saves after `get_session` | The turn counts only while its `Session` exists | Its context looks like that of a later request, which must be able to save |
| A lone surrogate in an event is refused | The store takes only Unicode | An escape would be a new stored form |
| A long message with many quotes is refused | A piece holds JSON as a string | Likewise |

**Test.** Each has one that is expected to fail, in [the known issues](../../docs/known-issues.md).
