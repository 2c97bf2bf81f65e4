# A sound directory was said to have a gap while users erased

**Found by** a tester of the operator's tools.

**How it showed.** With 14,000 files of notes and 60 erases a second, `backup verify` refused 52 times in 60, and a rehearsal 5 times in 8.

**Cause.** A directory's listing is no snapshot. Of two files that are written during it, it can show only the later.

**Fix.** If a listing has runs beyond the mark, the notes are listed again, and count as far as the first listing went.

**What failed.** To end the notes at a hole beyond the mark. A tester of that fix showed a restore that revived erased memories, from a target that had lost its newest mark and a run.

**Cost.** A second listing for each shard that is taking erases.

**Tests.** `TestNotesThatArriveDuringAListingAreNoGap` and `TestALostRunBeyondAnOlderMarkIsAGap`.
