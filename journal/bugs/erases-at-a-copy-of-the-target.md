# Erases were confirmed at a stale copy of the target

**How it showed.** A target directory was copied, as in a move to another share, and one of three nodes saw the other copy. All 12 erases were confirmed, and `lethe backup status` and `verify` found nothing.
A restore served the 4 erased memories of that node's shard. Once the mount is set right, the next erase or backup leaves a gap, and a restore is refused.

**Found by.** A tester of imports and restores, on real processes.

**Cause.** A shard confirms if `lineage` names its stream, which every copy does.

**The attempt.** A shard also read the pulse, and confirmed only if that was at most 6 s old. Each case ran once on real processes.

| Case | Result |
|---|---|
| Erases 12 s after the copy | That node confirmed none, the status said why, and nothing came back. |
| Erases 1 s after the copy | All 12 were confirmed, and 6 came back. |
| No copy, but the control group's leader has lost its mount | A healthy shard could confirm no evidence, and a raise of the floor never ended. Erases would wait alike, also while the control group is down. |

It also left the test below failing: where the control group's leader sees the copy, the pulse there is fresh. It was not kept, since it stops erases in ordinary faults.

**Not built.** The leader could tell nodes the time of its last pulse, and a shard could refuse a target that shows an older one. That would spare ordinary faults. It needs a new field in
what the leader sends every node, and a read for each shipment. By reasoning it leaves the first seconds open, and the shards of a control leader that sees the copy.
Until one of two copies is written to, nothing in them can say which a restore will read.

**Fix.** A copy has [another identity](../copies.md). A clone has not, so a shipment also counts only once most of the shard's voters have found its mark. [The design](../target-is-checked.md) has the options and the cost.

**Tests.** `TestNoEraseIsConfirmedAtAStaleCopyOfTheTarget`, `TestNoEraseIsConfirmedAtAClone`, `TestATargetThatOneReplicaIsLeftWithCannotBeRestored` and `test_no_erase_is_confirmed_at_a_clone_of_the_target`.

If all running nodes see the same clone, each finds the mark. A restore then [asks the operator](../asking-the-operator-about-old-data.md) (`TestNoEraseIsUndoneThoughAllRunningNodesSeeOneClone`).
