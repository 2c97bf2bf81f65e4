# A target in use was given up as lost, and later restored erased memories

**How it showed.** A tester who followed the manual ran `lethe backup stop --target-lost` while the target was up, erased an owner, and lost the cluster.
The restore asked only whether a node had seen a copy. None had, so the tester gave the time that it printed, and the owner was back.

**Cause.** The flag was taken unseen, and the question named one of the three ways in which a target can lack later erases.

**Fix.** The leader first sends a pulse. If that arrives at a target which is still the cluster's, the call is refused. The question and the manual also name a target that was given up or put back.

**What remains.** A target that is away when it is given up cannot be marked. If it returns, only the question guards it.

**Cost.** The call waits up to 2 s.

**Tests.** `TestOnlyATargetThatIsLostCanBeGivenUpAsLost`, `TestARestoreAsksWhetherTheTargetWasGivenUp`. `TestARefusedRepairChangesNothing` now empties the target that it gives up.
