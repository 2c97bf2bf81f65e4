# A directory that was left during a rollback was still believed

**How it showed.** On real processes, and in the node tests' cluster. Node 3 was rolled back to a binary without generations, caught up on an empty directory, and helped
to confirm writes. Upgraded again on its former directory, it had the generation that its peers knew, and elected a leader without those writes.

**Cause.** Mail that named no generation changed nothing in what the peers knew.

**Fix.** When such mail asks to rejoin, the peers end the generation that they know of that node.

**Cost.** A node that has rejoined any group while it was rolled back rejoins once more at its next upgrade.

**On one machine there is a trace.** A released binary leaves a witness for each directory. At its first start on a witness, the new binary therefore looks for a later one
of the same id that only a released binary has used, and then rejoins (`internal/io/witness/older.go`). Before that, a node that ran store version 3 on two directories and was upgraded
on the first lost a confirmed put and undid an erase, on real processes. The later witness may be another cluster's, which costs one needless rejoin. After a rollback
this is not done, since such a neighbour would cost one at every start.

**What is left, and why no fix exists.** Take two histories under a released binary, in both of which node 2 is down while nodes 1 and 3 stay up.
In one, nothing is written. In the other, node 3 moves to an empty machine, node 2 answers its rejoin and stops, and node 3 confirms a write with node 1, and moves back.
A released binary stores nothing of a peer's directory, so the disks and witnesses of nodes 2 and 3 are the same in both. Now those two are upgraded while node 1 is down.
In the first history they must serve, since an upgrade may not need every node. In the second they must not. Nothing that they can read tells which it is.
Only the check of a ticket protects such a node. `TestDirectoryThatWasLeftBeforeGenerationsLosesNoWrite` is expected to fail.

**Tests.** `TestFormerDirectoryLosesNoWrite` in `internal/node`, and `TestAWitnessThatAnOlderBinaryHasLeftIsVoid` in `internal/io/witness`.
