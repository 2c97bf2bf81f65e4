# A former machine was believed by a peer that had missed its successor

**How it showed.** A tester of membership found it on real processes, 3 of 3. Node 3 ran the new binary and moved to another machine and address, while node 2 ran a released one.
Nodes 1 and 3 then confirmed a put and an erase. Node 2 was upgraded, believed the former machine's hail, and elected a leader with it. The put was lost, and the erased record returned.

**Cause.** A hail was believed unless a known generation superseded it. That holds only for a peer that has kept generations all along.
[The fix before](upgrade-on-a-former-directory-or-machine.md) asked what the sender had run, but the gap is in what the receiver knows.

**Fix.** `internal/node/believe.go`. At an unlisted address, a node believes only a store that it has watched:

- the generation whose mail last counted, while the listed address was the same. That is kept in the identity, so a released binary drops it at its start; or
- a generation that began after this process had asked for one.

It asks any other store to rejoin, in a hail that shows no link's challenge. This replaces both rules about rank zero.
By those, a founder that went back on purpose to a machine which it had left under a released binary was neither believed nor made to rejoin, as the same tester found.

**Cost.** A store that a peer has not met rejoins once for that peer, which waits for all. That includes a healthy node, if it has moved and the peer returns on an old disk or with a stale list.
Unless it is rejoining anyway, it first waits 1.5 s to be reached at its listed address. The hail and the identity have new fields, in store version 4.

**Options that fail,** by reasoning unless a test or seed is named.

| Option | Why not |
|---|---|
| Believe a generation that the receiver knows | It may have been rolled back since, as in the test's second case, or have it from a third node that missed the successor too. |
| Believe one that outranks a known one | The successor may have begun under a released binary, and have rank zero. |
| Believe a generation that began in the sender's process | A former machine may have run all along, cut off. |
| Answer each hail with a doubt | Two nodes flooded each other, in the simulator's seeds 5000000000 and 5000000027. |
| Have every node wait 1.5 s from its start | `TestDeclareLostReachesNodesThatHaveMoved` failed now and then, since rebooted nodes were found too late. |
| Believe a rank that is later than the receiver's upgrade | It rests on the clocks. |

**Tests.** `TestAFormerMachineIsNotBelievedByAPeerThatMissedItsSuccessor`, `TestAFormerMachineFromBeforeGenerationsTakesOverWithARejoin`, `TestARebootedNodeOnANewAddressIsFoundAtOnce` and `TestANodeThatWasMetMovesWithoutARejoin` in `internal/node`.
