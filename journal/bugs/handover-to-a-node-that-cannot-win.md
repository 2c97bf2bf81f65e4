# A leader whose disk hung handed over to a node that could not win

**How it showed.** With two of three disks hung, reads stopped after 3 s. With all three hung they went on. One hung disk beside a dead node did the same.

**Cause.** A vote waits for a sync. The leader chose any follower that offered to lead, and gave up its term for an election in which only that one could vote.

**Fix.** A straw poll comes first, in a new topic of mail. The follower asks the other voters, which answer after a sync, and tells the leader if they are a majority without it.
On real devices the reads still stopped, because a shard went back to its preferred leader during the stall. Such a handover, and a move's, now waits while the leader's sync is over 100 ms old.
One that has begun when the disks hang still ends that shard's reads.

| Not chosen | Why |
|---|---|
| Count the followers that offer to lead | The leader may not hear a follower that the other one does. One that is behind can vote, but does not offer. |
| Count a silent follower as well | It may be dead. |

**Cost.** The handover comes a heartbeat and two syncs later. Nodes before store version 4 skip the poll, so beside them a leader whose disk hangs keeps its groups, as those versions do.

**Tests.** `replica.TestALeaderWhoseDiskHangsKeepsServingIfNoOtherCanWin`, `node.TestReadsGoOnWhileTwoOfThreeDisksHang`, and on frozen devices `faults.TestReadsGoOnWhileTwoDisksHang`.

**Found by.** Work on the fix for hung disks.
