# A target that was slow, or that one node lacked, was given up as lost

**How it showed.** A tester of [the first fix](a-target-in-use-was-given-up-as-lost.md) took the mount from the control group's leader. The status said that the target held no backup,
and `--target-lost` was taken while two nodes wrote there. So it was when the target stood still for 3 s.

**Cause.** The leader went by its own pulse, and took 2 s without an answer for a failure.

**Fix.** It also has its neighbours probe the target, by a message that they already know. It gives the target up only if a pulse has failed, and no probe passes.
A restore's claim fails the pulse but no probe, so probes do not count then.

**What remains.** Once `--delete-backups` has been given, `--target-lost` is not checked. It is the way out of a deletion that cannot end.

**Cost.** The call takes 2 s. A target that hangs can be given up only after 30 s.

**Tests.** `TestATargetThatOnlyTheLeaderLacksIsNotLost`, `TestASlowTargetIsNotLost`, `TestATargetThatARestoreHasClaimedCanBeGivenUp`.
