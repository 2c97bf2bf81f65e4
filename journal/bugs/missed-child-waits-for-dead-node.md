# A node that had missed a split waited for a dead node

**How it showed.** Node 3 was away while a shard split, and node 2 then died. The child had no leader, with two of its three nodes up,
if node 3 was killed while it unpacked the parent's snapshot, if the parent had moved off node 3, or if the child had split too.

**Cause.** An empty replica rejoins, and so waits for every voter, unless the node knows that it never served that shard. Only a closure
knew that, which ran after the last chunk of the parent's snapshot, for the children in the map at that moment.

**Fix.** A replica that gives up places stores them as *unserved*, if all their splits are new to the node. Any shard that is later opened
empty inside them starts as an ordinary replica. A start that the witness does not vouch for drops the list. So does an older binary,
which rewrites the record that holds it.

Places are never taken out of the list. A shard that has been served here has a log, and one that has been deleted returns only as a learner.

**Cost.** One range in the node's own record for each replica that has moved away or had a snapshot.

**What failed.** Writing the children's headers in the batch that deletes the parent's rows passed the first two cases, but not a child that
the node's map lacked: 4 of about 11,200 harsh seeds still made no progress. And the first form of this fix took a replica that was unpacking a
snapshot for one that had never held anything, and so vouched for its whole founding range on an old disk. Seed 2063 found that.

**Tests.** `internal/node/unserved_test.go`.
