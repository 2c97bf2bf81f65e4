# A node waited for good to join the control group

**Found by** the simulator, seed 8505591, at commit `1042d42`. **This bug is open, and no fix has been tried.**

**How it showed.** The control group of nodes 1, 2 and 4 was ordered to take in 3 and 5. Node 3 was its learner when it was declared lost.
Node 5, which had made its empty replica, never got an entry in the 45 s after the last fault. The group went on with its three voters, and no answer was wrong.

**Cause.** Not traced. The group logged no new roster after the loss, so most likely its move still waits for the lost learner.

**Test.** `TestTheControlGroupGrowsThoughItsNewcomerIsDeclaredLost` replays the seed, and is expected to fail. If another change only leads the seed elsewhere, the bug needs a new test.
