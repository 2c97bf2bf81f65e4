# Checking the target against what was sent there

## Problem

A clone of the target, and a target that is put back, keep [its identity](copies.md). Erases were confirmed there, and a restore undid them. The docs called that unknowable,
because a node must confirm an erase while the rest of the cluster is down. That was wrong: an erase needs a majority of its shard anyway.

## Options

None but the chosen ones was built.

| Option | Outcome |
|---|---|
| Compare the pulse | [Tried before](bugs/erases-at-a-copy-of-the-target.md). It leaves the first seconds open, and ties erases to the control group. |
| Most voters must find the mark | Chosen. A leader at a clone confirms nothing, from the first moment. |
| All voters must | One dead node would stop erases. Instead the others look once the log has the shipment, and mark a target that lacks it. |
| A voter that misses a mark writes it at once | One leader at a clone would then leave a gap in the true target. So only what the log calls shipped is written. |
| Adopt a target that is behind without asking | A node cannot tell a target that was put back from a clone that only it sees. |

Three details came from thinking through races.

- The missing mark makes the next check pass. So a flag goes first, named by the count of adoptions.
- An adoption must excuse a loss once, and not when the same snapshot is put back again. So the adoption leaves its number at the target, and each shard's next shipment notes that it has used it.
- A busy shard is nearly always within a shipment, where its own new mark would hide the loss. So the tidying checks that the mark from before is still there.

A lone node reads the same marks the other way round: one beyond its journal, or a note that is not its own, shows that a copy has gone on.
A copy that only put memories leaves no note, so the pulse now carries the lease time, which only the log advances. The node keeps its own on the disk until a look has succeeded, or an original could outrun the pulse while the target is away.

## Cost

A shipment has one more listing, a round trip to the followers, and three reads by each of them. Erases wait if only the leader reaches the target.
An idle node makes two reads every 2 s, and two for each replica every 2 minutes. A lone node serves up to 5 s later after a start. None of it was timed.

## All replicas at one clone

Most voters agree if they all see the same clone. Only a node outside the shard can then tell.

| Option | Outcome |
|---|---|
| An erase waits for most of the cluster's nodes | Not built. A shard must serve with its own majority, and three nodes of five at a clone would still pass. |
| Every node looks after every shipment | Not built. At 300 nodes that is 300 listings for one erase. |
| With each of its own looks, a replica tells one other node in turn how far the journal is shipped | Chosen. That node marks a target which lacks it, so a restore from there is refused. In a cluster of four or more it about doubles an idle node's reads. |

`TestNoEraseIsUndoneThoughAllOfItsReplicasSeeOneClone` shows it.

## Not covered

The nodes that see the target may be down, or the cluster may be lost in the seconds before one of them is told. The running nodes then see just what they would at the true target, where they must confirm.
The target is byte for byte what a cluster would have left that was lost at the cloning, which must be restored. So neither side can tell, and a restore [asks the operator](asking-the-operator-about-old-data.md) (`TestNoEraseIsUndoneThoughAllRunningNodesSeeOneClone`).
