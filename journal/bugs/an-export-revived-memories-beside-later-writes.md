# An export revived memories whose name or thread had gone on

**How it showed.** A tester of [the first fix](an-export-revived-memories-after-a-restore-with-increments.md) gave 300 owners random histories, restored them, and imported
their exports without `origin`. Of 3,198 lines, 11 brought back an expired memory. After a restore with `--backup` alone, none did.

**Cause.** There were three.

- A thread had ended and begun anew. No note tells of that, so the old lines joined the new thread.
- The name had held a copy. The restore raised the `UpdatedAt` of its evidence, but imports go by `WrittenAt`. The test's lines had no pedigree, and so no `WrittenAt`.
- An older copy had come in after the end, and its evidence replaced that of the note.

**Fix.** In `backup/owner.go`, a thread's words get its last end from the increments, and the evidence of a copy whose name went on here loses its `WrittenAt`.
Beside a later copy's evidence, the shortening becomes the name's word.

**What failed first.** Only a rewritten copy was covered. A later history had a put after its copy had ended, which leaves the copy's fate as it was.

**Not chosen.** Raising `WrittenAt` would skip a source's newer lines without an error.

**Cost.** After a restore, another cluster's lines from before such a shortening get `conflict`.

**Test.** `TestAnExportRevivesNothingUnderANameOrInAThreadThatWentOn`.
