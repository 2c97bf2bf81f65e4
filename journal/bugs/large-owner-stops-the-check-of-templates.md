# One large owner kept LangGraph's routes unavailable

**Found by** a tester of load and input at the limits.

**How it showed.** One owner had 600,000 threads when a gateway's templates were first used. Every user's `PUT /store/items` got `unavailable` after 3 s, again and again.

**Cause.** New templates are held against the namespaces of 200 owners. To list an owner's scans all its rows. The node dropped the late scan, the check failed with it, and the next call began from nothing.

**Fix.** The listings get one second together, or half of the caller's time. An owner whose listing has not ended by then is sampled by its 32 newest memories, which costs the same at any size.

**Not done.** To sample every owner by its newest memories would miss the items of one who has since written only checkpoints. A sample in the background would still keep all callers waiting for the largest owner.

**Cost.** The sample of a very large owner, and of those after it, is smaller.

**Test.** `TestLargeOwnersAreSampledByTheirNewestMemories`, in `internal/edge/gateway`.
