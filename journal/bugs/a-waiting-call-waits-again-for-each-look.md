# A call that waits for a new leader waits for the target once for each look

**Found by** the simulator's seed 146, in CI, once other changes had shifted it.

**How it showed.** Two calls that set the backup target were never answered, and held a node's memory to the end of the run.

**Cause.** A new control leader holds such a call until it has heard from the nodes, and looks again every few dozen ms. Each look wrapped the reply once more in the wait for the target.
While no pulse was confirmed, those waits followed each other. The wait came with the fix for settings that a restore undid, so no release has this.

**Fix.** The reply is wrapped once, and only the decision is repeated.

**Test.** `TestACallThatHasWaitedForANewLeaderWaitsOnceForTheTarget`.
