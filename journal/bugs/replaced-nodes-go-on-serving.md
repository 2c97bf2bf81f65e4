# Nodes that were replaced go on serving

**Found by** a tester of the known issues.

**How it showed.** Two nodes were only cut off when their shards were repaired. 30 s later they served 10 to 13 of 30 erased memories, and confirmed puts that the cluster lacked.
A cluster that was only paused during a restore did the same. All of them could reach the backup target.

**Cause.** Only a shipment of evidence read the repair's flag or the restore's claim, so only erases stopped.

**Fix.** Each node reads the target's lineage every 2 s (`node/replaced.go`), and refuses all calls for memories once another cluster has claimed the target or taken it over.
While it hears no leader of the control group, which would bar it, it also looks for a repair's flag for each of its shards. A target that is away, emptied or a copy stops nothing, and lifts nothing.
The cluster serves again if the claim is given back, or the operator gives the target up.

**Cost.** One read of the target by each node every 2 s, and a listing for each replica while the control group is out of reach. A cluster serves nothing while a mistaken restore holds a claim.
The verdict is not stored, so a node that restarts [waits for its first look](a-replaced-node-serves-after-its-restart.md). Nodes that reach nothing cannot know, so the operator's word is still needed.

**Tests.** `TestNodesThatWereOnlyCutOffStopServingAfterARepair`, `TestAClusterThatWasOnlyPausedStopsServingAfterARestore`, `TestATargetThatIsAwayOrEmptiedStopsNoNode`.
