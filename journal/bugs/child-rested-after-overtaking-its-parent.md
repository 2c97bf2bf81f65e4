# Just after a split, a batch lost its reads

**Found by** the simulator, seed 8404181.

**How it showed.** With a backup target and no fault, a batch took 600 ms and got `not_repeatable` for its list.

**Cause.** A child may ship only after its parent's note of the split. It came a moment too soon, and rested for 500 ms as after an outage. The batch waited for that, and its reply lapsed.

**Fix.** After such a first failure the child tries again at its next tick. The seed takes another course with the fix, so the test is the evidence.

**Again.** Seed 1215 showed the same when the parent's note was later still, since the second failure had the whole rest. Now a child rests for half as long as it has been failing. That seed keeps its course, and the batch takes 270 ms where it took 680.

**Test.** `TestAChildThatOvertakesItsParentsEvidenceTriesAgainAtOnce`.
