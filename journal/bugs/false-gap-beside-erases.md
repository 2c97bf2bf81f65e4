# A sound directory was said to have a gap while users erased

**Found by** a tester of the operator's tools.

**How it showed.** With 14,000 files of notes and 60 erases a second, `backup verify` refused 52 times in 60, and a rehearsal 5 times in 8.

**Cause.** A directory's listing is no snapshot. Of two files that are written during it, it can show only the later.

**Fix.** The notes end at a hole beyond the mark. The mark is read first, and every confirmed note lies under one.

**Cost.** A target that has lost both its newest mark and a run of notes beyond an older mark, which it still has, now passes. It did before if that run was the last.

**Test.** `TestNotesThatArriveDuringAListingAreNoGap`.
