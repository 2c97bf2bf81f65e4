# Imports at floor 5 bring back what has expired

**Found by** the developer of [the rule for threads](../threads-in-imports.md). Its tester reproduced both cases.

**How it showed.** A touch here extended an imported thread, which then ran out. A later file brought back its other messages, also after the raise to floor 6. And after a restore had lost the import of a shortened memory, an older file brought that back past its deadline.

**Cause.** Store version 5 keeps no evidence of an extension, and leaves no note of a line's deadline for a restore.

**Fix.** None below floor 6, where each entry must apply as in the release. So neither a leader nor version 6 has that evidence.

From store floor 7 such a line [asks the operator](../asking-the-operator-about-old-data.md).

**Tests.** `test_an_import_revives_no_thread_that_was_extended_at_floor_5`, `test_an_older_file_revives_no_copy_that_expired_at_floor_5_after_a_restore`.
