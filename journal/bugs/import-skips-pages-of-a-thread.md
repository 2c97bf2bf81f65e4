# An import skipped pages in the middle of a thread

**Found by** a tester of backups, imports and upgrades.

**How it showed.** A copy had run out, and the next export was taken beside a writer. Its import succeeded without 200 to 600 of 3,000 messages.

**Cause.** A line that was renewed earlier than the thread's latest was taken for one of an older file. But an export reads its pages side by side.

**Fix.** By [the rule for threads](../threads-in-imports.md), only a deadline that has run out keeps older lines out.

**Test.** `test_an_import_brings_all_of_a_thread_that_grew_during_its_export`, `TestTheFilesThatVersion5MisjudgedComeWholeAndReviveNothing`.
