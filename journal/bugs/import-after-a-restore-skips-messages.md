# After a restore, an import skipped a thread's newer messages

**Found by** a tester of backups, imports and upgrades.

**How it showed.** A lost import had shortened the thread. Run again, it succeeded, and left 2 of 5 messages.

**Cause.** The restore took each shortening for a write here, and that kept out older lines although the thread lived.

**Fix.** A line's deadline has a note of its own, and by [the rule for threads](../threads-in-imports.md) only an end keeps lines out.

**Test.** `test_an_import_after_a_restore_brings_the_rest_of_a_shortened_thread`, `TestTheFilesThatVersion5MisjudgedComeWholeAndReviveNothing`.
