# A target that was put back went unnoticed

**Found by.** A reviewer of the documented limits. A tester then showed it on real processes.

**How it showed.** After 40 s on the earlier target the status was well, and a restore served an erased memory.

**Cause.** Nothing read a mark back.

**Fix.** Each shipment, and each replica from time to time, checks that the marks reach what was shipped. If not, it flags the target until an adoption, and writes the missing mark, so that a restore sees the gap. The pulse checks for the newest backup. [The design](../target-is-checked.md) has the options and the cost.

**Test.** `TestATargetThatIsPutBackIsRefusedUntilItIsAdopted`, `TestATargetThatIsPutBackDuringAShipmentIsNoticed`, `TestATargetThatHasLostOnlyABackupIsNoticed` and `test_a_target_that_is_put_back_undoes_no_erase`.
