# A restore from an adopted copy passed over a stopped child's erases

**Found by** a tester of fixes, from a test that the fix had changed. No release had the bug.

**How it showed.** A shard split after the backup. The target was moved, 16 owners were erased during the copy, and both halves lost their majority before `lethe backup adopt`. The restore was refused for the parent, and the operator copied its folder and created its flag, as the refusal says. The restore then passed, and brought 9 erased owners back.

**Cause.** The fix of [a false gap](a-false-gap-after-an-old-leaders-split.md) took a child for younger than the adoption if its parent had the flag and no era after the split. But a parent also gets the flag from the operator, and from a shipment that ends before the adoption's era.

**Fix.** That excuse is gone, so every journal needs its own flag. To tell the operator's flag by its empty content would have left the second way open.

**Cost.** The false gap is back, for a moment after a split that `8f6e57b7` leads.

**Tests.** `TestTheOperatorsFlagForAParentDoesNotSpeakForItsChild`, and `TestEachJournalMustGoOnAtAnAdoptedCopyUnlessItBeginsThere`, whose parent again ships a plain note.
