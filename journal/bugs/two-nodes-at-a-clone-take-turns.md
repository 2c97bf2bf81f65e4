# Two nodes at one clone took turns at leading

**How it showed.** A tester of the fixes to restores led two nodes of five to one clone, the control group's leader among them. They handed each other that group four times in 28 s, and each took its shards back and began a backup. In the package's test it never ended.

**Cause.** An outvoted node was cleared by any pulse at its target that another had written. The other node at the clone wrote one as soon as it led.

**Fix.** Only a pulse from 15 s after the vote counts. By then a leader at the same clone has been outvoted too, and has given way.

**Cost.** A node that has seen a clone for a moment leads nothing for about 10 s.

**Test.** `TestTwoNodesAtACloneDoNotHandEachOtherTheLead` in `internal/node`.
