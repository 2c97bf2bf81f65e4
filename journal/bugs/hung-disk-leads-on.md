# A leader whose disk hung led for ever

**How it showed.** One node's block device stopped answering, without an error. The node kept its groups, and no put or erase of their owners got through.
It led the control group too, so no new process got a lease. The status said `go`, and both probes answered 200.

**Cause.** A sync is asynchronous, so the loop went on renewing leases. Nothing looked at how long the sync had been running.

**Fix.** The node tells its replicas. From 1 s on a replica does not offer to lead. From 3 s on a leader hands over, as in a planned stop, which needs a follower that offers.
It first [makes sure that the follower would win](handover-to-a-node-that-cannot-win.md).
The stall travels in the check-in for the status, and counts as silence for `--replace-after`.

| Not chosen | Why |
|---|---|
| Stop asking for promises, so that the followers elect another | It ends reads even when no other voter can lead. |
| Exit after a while, or fail `/healthz` | When a shared volume stalls, every node would restart, and none could open its store. |
| Hand over only if a majority without the leader is well | The leader may not hear a follower that the other one does. |

**Cost.** Writes of that node's shards wait about 3 s. A disk that takes over 3 s now and then loses its groups each time, by a planned transfer.

**Tests.** `replica.TestALeaderWhoseDiskHangsGivesWay` and its two neighbours, `node.TestANodeWhoseDiskHangsGivesWayAndIsReplaced`, and on frozen devices `faults.TestALeaderWhoseDiskHangsGivesWay` and
`faults.TestAStallOfAllDisksRestartsNobody`.
