# An export revived memories after a restore with increments

**How it showed.** A tester of backups imported an export without `origin` after a restore, as the manual says. Memories that had been shortened and had expired,
or had gone with an erased source, were back. After a restore with `--backup` alone, they stayed out.

**Cause.** A restore dropped the notes of writes that its increments had. But it also makes evidence against older lines from those notes, and the increments
hold such evidence only for what was imported.

**Fix.** Those notes stay out of the rows' history, but count for the evidence (`backup/owner.go`). Where the increments have evidence for the scope, it stands, since
it follows the note. That of a copy which was rewritten here gets the note's time.

**What failed first.** The tests demanded that a restore have just the shard's evidence. It now has more, so they demand all of the shard's, unchanged but for that time.

**Cost.** A restore with increments holds as many notes as one without.

**Test.** `TestAnExportRevivesNothingAfterARestoreWithIncrements`.
