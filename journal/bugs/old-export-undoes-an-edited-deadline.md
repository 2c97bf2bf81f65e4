# An old export undid an edit of a thread's deadline

**Found by** a tester of backups, imports and upgrades.

**How it showed.** An edited file cut a thread to 8 s. The unedited file gave it its day back.

**Cause.** The edit moved the deadline and not the time of renewal, so the other records' old lines passed for edits.

**Fix.** The edit is a dated word, and raises that time by a microsecond. Setting it to the present would have had policies count anew. At floor 5 the leader refuses such an edit.

**Test.** `test_an_old_export_undoes_no_later_shortening_of_a_thread`, `TestAnOldExportUndoesNoEditOfAThreadsDeadline`.
