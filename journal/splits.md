# Splits

**Problem.** A shard must become two without moving a row or pausing for long, on replicas that apply the
split at different times, skip it by a snapshot, or apply it twice from an old disk.

**The child is born from the parent's log.** The other way is to found an empty group and copy the range
into it. That reuses the code of a move, but it copies half a shard three times just when the shard is
busiest, and needs a handover between two logs. It was not built. Rows already lie under their place, so a
split copies only the shard's own keys. The child's log goes on from the split's index, which keeps "audited
before restored" true in a rollback's report.

**May a newborn replica vote?** An old disk applies the split again, and bears a child that has forgotten
its votes and acknowledgements.

| Option | Why not |
|---|---|
| Always | Loses writes (`TestOldDiskThatReplaysASplitForgetsNoWrite`). |
| Never before a rejoin | A rejoin needs every voter, so one dead node would stop the child. |
| Never, and split only while all voters are up | One may die between the check and the commit. |
| Only if the split lies beyond the best log reported at the parent's latest rejoin | Chosen. A child that this node has forgotten was committed before that rejoin, so its split was in that log. |

The same test covers a child that a replica has missed by a snapshot. At first that always rejoined, so with
another voter dead the parent recovered and the child did not (`TestChildThatWasMissedNeedsOnlyAMajority`).

For the same reason a replica counts as rejoining until it has applied that far. Otherwise an operator could
rewind the next disk while this one had yet to bear a child that it had forgotten.

**A committed split is not yet a safe child.** The entry is on a majority, but a replica that has it may get a
snapshot of the parent before it learns of the commit. It would then delete the child's rows, and they could
end up on one disk. Holding back the parent's snapshots until the child has a majority can deadlock: the
child's majority may need the very replica that waits for the snapshot. So a snapshot names the latest split,
and a replica that has that entry applies it first. The first test of this passed without the rule: a leader's
heartbeat tells such a replica of the commit, unless the leader has changed
(`TestReplicaThatCommittedASplitDoesNotSkipIt`).

**An empty disk replays history.** A young shard's log still starts with the entry that founds it on its whole
first range. An empty replica would replay that over the rows of a child that has had its snapshot already.
Opening an empty replica only when the range of its birth is free looked simpler, but a parent could then never
move to a node that holds its child. So an empty replica of a shard that has split takes only a snapshot.

**The map may never hear.** If the control group goes down just after a split, no map has the child. The parent
names its heir when it refuses, and the call goes there. Forwarding inside the node was rejected, because the two
shards may have different leaders and the client would keep one hint for both.

**The parent's lease.** Only the leader that logged the split can serve without having applied it, so newborn
replicas start with a promise to that leader, which campaigns as soon as one more entry has committed. Promising
nobody, as after a restart, would cost a second at each split. No test breaks without this promise, because today
a leader applies an entry in the same turn of its loop as it announces the commit.

**Hot is relative.** Shards never merge, and with a fixed rate as the limit a busy cluster would split all its
shards for nothing. The first relative rule had its own flaw, found by reading: a new control leader, or a rise
in all load, makes the first node to report look like the only busy one. Hence ten busy seconds, and nine
tenths of the shards measured.

**Found on the way.** A list of owners took the end of each shard from the client's map, and so would have
skipped a child. An inherited expiry cursor would have had the child sweep its parent's rows.

## A replica that misses a split

No two replicas on a node hold the same place. A snapshot waits while another replica there claims any of its range.
A replica that passes a split by a snapshot deletes the child's rows with its own, and the child gets a snapshot too.
The node remembers that it never served those places, so such a child needs no rejoin, also after a restart or once the parent has moved away.
