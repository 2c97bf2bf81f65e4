# A directory that was left during a rollback was still believed

**Since then.** Store version 5 fixed the rest: every directory from below floor 4 waits for all its peers, once. The test passes.

**How it showed.** On real processes, and in the node tests' cluster. Node 3 was rolled back to a binary without generations, caught up on an empty directory, and helped
to confirm writes. Upgraded again on its former directory, it had the generation that its peers knew, and elected a leader without those writes.

**Cause.** Mail that named no generation changed nothing in what the peers knew.

**Fix.** When such mail asks to rejoin, the peers end the generation that they know of that node.

**Cost.** A node that has rejoined any group while it was rolled back rejoins once more at its next upgrade.

**Where there is a trace, the node rejoins.** Another witness of its id, or another address, shows that it may have run elsewhere:
see [the upgrade on a former directory or machine](upgrade-on-a-former-directory-or-machine.md).

**Two more cases,** which the author of another fix found by reasoning and then showed on real processes.

| The node left | Fix | Cost |
|---|---|---|
| Its machine, on a released binary, beside an upgraded peer. Its address moved with it. | The peer notes that rejoin too, though it knows no generation of the node. | A released node that rejoins any group beside an upgraded peer, if only as a move's newcomer, rejoins at its own upgrade. |
| A directory that the new binary had run on, during a rollback of both itself and the peer | Below floor 4, each start sums up the other witnesses of its id, by the bits of their counts that a start draws anew. A new sum voids the witness. | If two clusters share a witness folder and an id, a start in one costs the other a rejoin, until floor 4. A lone node is exempt. |

A rolling upgrade and a rollback, by themselves, cause neither.

**What is left** is a former machine, at the address that the peer has for the node, if that peer ran a released binary when the node left. No fix lets an upgrade go on beside a node that is down.
Take two histories under a released binary, in both of which node 2 is down while nodes 1 and 3 stay up.
In one, nothing is written. In the other, node 3 moves to an empty machine and keeps its address, node 2 answers its rejoin and stops, and node 3 confirms a write with node 1, and moves back.
A released binary stores nothing of a peer's directory, so the disks, witnesses and flags of nodes 2 and 3 are the same in both. Now those two are upgraded while node 1 is down.
In the first history they must serve, since an upgrade may not need every node. In the second they must not. Nothing that they can read tells which it is.
Only the check of a ticket protects such a node. `TestDirectoryThatWasLeftBeforeGenerationsLosesNoWrite` showed it.

**An attempt that was undone.** Every store without a generation rejoined at its upgrade, whatever its witness said: three lines in `openSyncer`. That test then passed.
But two upgraded nodes of three served nothing while the third was down, so `TestStoresFromBeforeGenerationsServeAtOnce` and three more tests failed.
Every upgrade would wait for all peers, as a reboot does. By reasoning it also leaves the loss where the former machine has a generation, and the peer still runs a released binary.

**Tests.** `TestFormerDirectoryLosesNoWrite`, `TestARestartOfAnOlderBinaryCostsNoRejoinAtItsUpgrade` and `TestOtherWitnessesCountOnlyWhileAnOlderBinaryCanRun` in `internal/node`.
`TestAWitnessThatAnOlderBinaryHasLeftIsVoid` in `internal/io/witness`.
