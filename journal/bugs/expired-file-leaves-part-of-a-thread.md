# A file whose thread had ended left a part of its copy alive

**Found by** a tester of backups, imports and upgrades.

**How it showed.** The source erased one message, and cut the thread to 8 s. A late import ended two messages, and left the third for 30 days.

**Cause.** An expired line deleted its own row, and did not move the lifetime.

**Fix.** By [the rule for threads](../threads-in-imports.md), an expired line with the latest word ends the whole thread.

**Test.** `test_a_file_whose_thread_has_ended_ends_the_whole_copy`, `TestTheFilesThatVersion5MisjudgedComeWholeAndReviveNothing`.
