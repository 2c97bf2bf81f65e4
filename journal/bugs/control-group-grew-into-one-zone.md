# The control group grew to five voters, three of them in one zone

**Found by** a tester of replication and membership.

**How it showed.** Two nodes joined one zone of a cluster of three, and that zone was lost. No new process was served, and only a restore helped.

**Cause.** The group's size went by the count of nodes alone, and zones only ranked the newcomers.

**Fix.** One rule in `placement/seats.go`: while the nodes that stay are in three zones or more, no order gives a zone half of the seats.
The size, the voters that stay and the newcomers all go by it. A group that was founded or grown wrongly shrinks to three.
`ControlSize` is as it was, since each founder and each emptied disk works out the first voters alone.

**Tried first.** Counting the seats only for the size left a hole: with the spare of one zone down, a drain gave its seat to a third node of another.
A group that was to grow beside busy nodes could also be ordered to four voters, and stay so.

**Cost.** A drain or a replacement of a voter waits while the only nodes in a suitable zone are down, for `--replace-after` at most, or cut off.
Where two of three zones have one node each, three voters bear less than five did. Both of those nodes must not be lost at once, and while one is down no other voter can reboot and rejoin.
A tester of the fix showed the second on five nodes, and `TestShardsServeAfterADeathAndARebootAmongUnevenZones` is expected to fail.

**Why that stays.** Call the zones A, B and C, where A has the three nodes. To outlive A, the group must give it fewer seats than B and C together, so it has one voter in each.
With B's node silent, C can vouch for A's rebooted node only if A and B could commit nothing without C. So B must have been set aside, and the question is who may take it back:

| If | Then |
|---|---|
| Only A and C together, or if B's seat passes to A | The loss of A ends the group for good, even when B returns. That is the bug that this rule has fixed. |
| C may, with B | C's reboot needs B's answer, since an old disk forgets that C has done so. |

A shard escapes this because the control group decides for it. For the control group it takes A's other nodes as witnesses without a vote, which is a new form, and waits for store version 8.
Until then a stop that `declare-lost` ends is the lesser harm than a restore.

**Tests.** `TestTheControlGroupHasFiveVotersOnlyIfTheyOutliveEachZone` and `TestEveryOrderOfTheControlGroupOutlivesEachZone`.
The simulator now has uneven zones in one seed of five, judges the voters of each move that was ordered in quiet, and demands that all groups end up spread.
Its first form judged a move when it ended, and so failed seed 108 for an order that was given nine seconds before, beside a dead node.
It also failed seed 1000000921, since it did not know that the repair's scene had killed one node of a zone and drained the other.
