# An import brought back a part of a thread that a touch here had ended

**Found by** a tester of backups, imports and upgrades.

**How it showed.** A touch extended an imported thread, which then expired. The next import brought back all but the touched message.

**Cause.** Only a shortening left evidence for the whole thread.

**Fix.** By [the rule for threads](../threads-in-imports.md), every put and touch does. Floor 5 cannot tell, so this needs floor 6.

**Test.** `test_an_import_revives_no_thread_whose_deadline_was_set_here`, `TestAThreadComesBackOnlyIfItsSourceGaveItsLastDeadline`.
