# Two of three nodes wait for a stopped sponsor

**Found by** the simulator, and shown on real processes by a tester of [sponsors](../sponsors.md). Version 7 does not have it.

**How it shows.** Three nodes are stopped in order, 3 s apart. The first two are started again, with their witnesses, and serve nothing until the third is back. After `declare-lost` they still wait until 10 minutes after the second one's start.

**Cause.** The second took a token from the third. It cannot know that its sponsor has stopped, or that no copy of its disk has been vouched for.

**Not fixed.** The sponsor has nobody left to tell that it stops. To go on by the witness alone brings erased records back, as the planted bug `witness-spares-the-verdict` shows.
It ended when sponsors were removed. `a31a8a6e` has its test.
