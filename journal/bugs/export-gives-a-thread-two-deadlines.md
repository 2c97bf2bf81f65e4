# An export gave a thread two deadlines, and its import brought a part

**Found by** a tester of the other testers' leads.

**How it showed.** A thread of 20 s was made permanent during its export. A later import succeeded without 800 to 1,000 of 3,001 messages. The opposite change left as many alive for good.

**Cause.** Each line was judged by its own deadline.

**Fix.** By [the rule for threads](../threads-in-imports.md), an earlier line takes the deadline of a later one. The command sends expired lines again once a later line has saved their thread.

**Test.** `test_an_import_brings_all_of_a_thread_that_was_extended_during_its_export`, `TestAThreadsExpiredLinesGoAgainOrAreReported`, `TestTheFilesThatVersion5MisjudgedComeWholeAndReviveNothing`.
