# A lost question held up a new target

**Found by** the simulator, seed 8100011, one of 3,400 new ones. No release has it.

**How it showed.** A target stayed `setting` for 30 s after a short outage, and would then have been refused.

**Cause.** A control leader that cannot use a target asks the voters to try it. It asked once, and that mail was lost.

**Fix.** It asks the silent voters again every 2 s.

**Test.** `TestATargetIsSetThoughOneNodeCannotUseIt` now loses each voter's first question.
