# `verify` reports a gap just after an older leader's split

**Found by** a tester of fixes.

**How it showed.** At a target that had once been adopted, 10 of 150 runs of `verify` were refused during 9 splits that nodes of `8f6e57b7` led. A restore after a loss at that moment would have been refused too.

**Cause.** Each journal must [have the flag of the last adoption](an-adopted-copy-hides-a-stopped-shards-gap.md). This build gives a child its flag at the split, and `8f6e57b7` only after the child's first shipment.

**What failed.** A child was excused if its parent had the flag and no era after the split. That [brought erased owners back](a-stopped-child-passed-for-a-newborn.md), and was undone.

**Why it is open.** Nothing that `8f6e57b7` writes dates a split against an adoption, so its new child looks like an old one that has stopped. The refusal is the safe side, and ends with the upgrade.

**Test.** `TestAChildThatAnOlderLeaderHasJustSplitOffShowsNoGap` is expected to fail.
