# A lone node serves its stale original while its target is away

**Found by** a tester of the known issues.

**How it showed.** A cluster of one had gone on in a copy of its directory. At a later boot the mounts failed, so the original was started, and the target was an empty folder. It served an erased memory, and lacked a confirmed put.

**Cause.** The node waited 5 s at most for its look at the target, and took an empty target for one that had nothing against it.

**Fix.** If its disk is not known to be current, as after a reboot, the node serves nothing until it has compared its store with a target that lists its stream, or the operator has given that target up (`node/lone.go`).
A restart must not end that wait. To keep the stored forms as they are, any start waits whose predecessor never saw the target.

**Cost.** Availability: a lone node that reboots while its target is away is down until the target is back, or `lethe backup stop --target-lost`. So is one that restarts twice in one outage.

**Test.** `TestALoneNodeWaitsForItsTargetAfterAReboot`. Two older tests relied on service after such a reboot, and now restart the process instead, or expect service only beside the target.
