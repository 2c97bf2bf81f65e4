# Replicas that come back with an old disk

**Problem.** Raft assumes that a disk keeps what it synced. A restored volume or a replaced disk does
not, and a replica on one can elect a leader that lacks acknowledged writes, or erases.

The first design's rule is kept: ask every other voter, take the highest term with the vote spent, and vote
for no log behind the best one reported. Four things in it had to change.

**"The next term if its log is shorter than `Match`" is not enough.** Node 1 leads term 1, is cut off, and
appends ten entries that are never committed. Its disk is copied. Node 2 leads term 2, overwrites that
tail on node 1, and has `Match` = 4 for it. Node 1 restarts from the copy, whose log is 11 long, so it
is not shorter. The next heartbeat says "commit 4", and Raft trusts a heartbeat without checking terms:
node 1 applies entries that were never committed. The answer now carries the term at `Match` too, and
the replica must hold that very entry (`TestOldDiskWithADeposedLeadersTail`).

**The best log reported may be out of reach for ever.** After a power loss, node 1 reports a tail that
was never committed. Its disk is then swapped for an older copy, which is within the fault model. Nodes 2
and 3 now refuse every log that exists. So a replica asks again until it has caught up, and keeps the
lowest bound of any whole round (`TestUnreachableBoundIsAskedAgain`). Replacing single answers was
rejected: with five voters, an entry can move from a voter that has yet to answer again to ones that
answered earlier, and be missed.

**An empty disk is an old disk.** The first design had it join as a new replica, which needs a change of
membership, and so a leader and the control group. As the oldest possible copy it needs nothing new.
Founding a cluster is then the same code again, with every answer empty.

**The witness is not a plain counter.** After a reboot, a node that starts from a copy at count 50 would
count on from there, and a later swap to another copy at count 100 would pass as current. A start that the
witness does not vouch for draws a random count, and a disk is current only if it is level with the
witness or one sync ahead. A replica also stores that it is still rejoining, so that a crash in the
middle does not turn into a clean bill of health.

**Earlier incarnations.** A nonce per question would protect only the answers. Votes, acknowledgements
and heartbeats in flight to or from the earlier process are as dangerous, so package `link` drops them
for all groups at once.

**Answers are not taken at one moment.** Raft lets a leader commit with two followers' acknowledgements,
before its own sync. Node 2 acknowledges an entry, comes back on an old disk, and hears from node 3, which
does not have it yet. Node 3 then gets it, and the leader counts node 2's old acknowledgement and tells node 3
that it is committed. The leader is killed with the entry unsynced, restarts at once, and answers node 2
without it. Nodes 1 and 2 elect a leader and overwrite what node 3 has applied. So a leader announces no commit
beyond its own synced log: whatever anyone knows to be committed is then in that node's answer
(`TestOldDiskBesideALeaderThatHasNotSynced`). It costs nothing, since a leader applies only what it has synced.
This was found by reading; the simulator had not met it.

## The rules in store version 7

| A replica that rejoins can do without | Because |
|---|---|
| A node that is [declared lost](../docs/operate/operations.md#a-node-that-will-not-return) | The operator vouches for the disks |
| A minority, as a move's newcomer | It has never voted |
| One of five voters (`absentee.go`) | Each majority that it was in has two other members |
| A sidelined voter (`sideline.go`) | Both others have all commits, and count only each other |
| Either voter, if it is sidelined itself | It has counted for nothing |

A witness cannot know that its node has run from another directory. So each start without one begins a higher **generation** of the store.
Peers sync it before they answer a rejoin, and all mail passes it on. An outranked store is refused, and rejoins as a new generation.
A directory from [below the window](../docs/operate/upgrading.md#from-store-floor-1-to-6) always rejoins, since older binaries kept no generations. It begins once all its peers have answered, and can go back unchanged until then.
