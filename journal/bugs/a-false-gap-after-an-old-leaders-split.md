# `verify` reports a gap just after an older leader's split

**Found by** a tester of fixes.

**How it showed.** At a target that had once been adopted, 10 of 150 runs of `verify` were refused during 9 splits that nodes of `8f6e57b7` led. A restore after a loss at that moment would have been refused too.

**Cause.** Each journal must [have the flag of the last adoption](an-adopted-copy-hides-a-stopped-shards-gap.md). This build gives a child its flag at the split, and `8f6e57b7` only after the child's first shipment.

**Fix.** Each shard notes an era when it learns of an adoption. So if a parent has the flag and its last era is the split, the child began at this copy. It then needs no flag while it has one run at most.

**What it risks.** A parent leaves its flag with a shipment that may end before the adoption's note. An erase is missed only if the cluster is lost before the next shipment, the copy was taken during the child's first two, and the child has been stopped since.

The tester's script then had no refusal in 36 runs during 9 splits, which is too few to prove much.

**Test.** `TestAChildThatWasSplitOffAfterAnAdoptionNeedsNoFlagAtFirst`.
