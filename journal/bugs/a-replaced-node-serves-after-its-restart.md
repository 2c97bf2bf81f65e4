# A replaced node serves between its restart and its first look

**Found by** a tester of the fix for [replaced nodes](replaced-nodes-go-on-serving.md).

**How it showed.** The old cluster started again after a restore, beside a target that took 1 s for a request. For 2 s it served a memory that the new cluster had erased.

**Cause.** Its elections ended before its first look at the target.

**Fix.** A node that has a target serves and is ready only after its first look, or 5 s after its start (`node/replaced.go`). It sends callers on to other leaders meanwhile.
A lone node that waits longer for its target takes the verdict from its own comparison.

**Cost.** While the target hangs, a shard whose leader has just started serves up to 5 s later.

**Tests.** `TestAReplacedNodeServesNothingBetweenItsStartAndItsFirstLook`, `TestNodesThatRestartBesideASilentTargetServeAfterAWhile`.
