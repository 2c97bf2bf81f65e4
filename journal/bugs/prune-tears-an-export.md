# A prune took a conversation out of an export

**Found by** a tester of the clients.

**How it showed.** A thread had a turn and a prune while `lethe export` waited for its reader. The export and its import ended with exit code 0, and the imported thread had no messages. It also took an erase of that owner, or writers that were faster than the reader.

**Cause.** The export gets lapsed lines again by name. So it wrote the emptied records, and lacked the new checkpoint that had made them spare.

**Fix.** If a thread's line has changed or gone since the last page from the head, the export goes down from the head once more. After four such rounds it fails.
Rounds alone cannot end while writers are faster than the reader. So the plain walk that then finds the rest keeps up to 32 MB of the threads' text, and writes them as they were at its first page. Those lines are still checked before they are written.

**Cost.** An export fails if a thread's changes and erases of its owner both outrun the reader throughout. Other memories are exported as before.

**Tests.** `TestAnExportThatPrunesOutrunHasTheThread` and `TestAnExportFailsIfPrunesAndErasesAlwaysOutrunIt` in `internal/cli/transfer`, and `test_an_export_beside_a_prune_has_the_conversation` in Python.
