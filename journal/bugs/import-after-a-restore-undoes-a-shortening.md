# After a restore, an import undid the shortening of a thread

**Found by** a tester of backups, imports and upgrades.

**How it showed.** A touch cut a thread to 30 s. After a restore, the lost import was run again, and the thread had its 30 days back.

**Cause.** The restore gave the rows the deadline without its time, so the line passed for a later renewal.

**Fix.** A restore adds each noted deadline to the thread's evidence, with its time. Lines go by that, as [the rule for threads](../threads-in-imports.md) says.

**Test.** `test_an_import_after_a_restore_undoes_no_shortening_of_a_thread`, `TestTheFilesThatVersion5MisjudgedComeWholeAndReviveNothing`.
