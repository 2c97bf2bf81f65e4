# A repeated or undone re-key closed a reopened name

**Found by** a tester of [the fix for closed names](a-rekey-opens-a-closed-name.md).

**How it showed.** A re-key gave the closed name `new:bo` to `old:bo`, and it was reopened and used. After a rollback and a repeat, or after a later re-key was undone, its puts got `owner_closed` again.

**Cause.** A reopening counts for one rename, and a write asked about the latest that had given the name.

**Fix.** A name that was open stays so when a later rename gives it to the same owner. The shard decides that alone.
A first try had it ask about the earliest such rename from store floor 8. That passed the shard's tests, but on real processes no put was served, since a session's map does not say at which floor a rename began.

**Tests.** `TestANameStaysReopenedWhenItIsGivenAgain`, `TestANameIsGivenAlikeUntilAnotherOwnerGetsIt` and `test_an_undone_rekey_closes_no_reopened_name`.
