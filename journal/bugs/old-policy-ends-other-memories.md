# A policy of an older store version ended memories that it was never meant for

**Found by** a review of the documented limits, and then shown by a tester on the released binaries.

**How it showed.** Version 4 had a policy on `notes`, and re-keyed `notes/{id}` to `episodic/note:{id}`. After the upgrade, `episodic/note:` was saved until erased, and was gone 6 s later.
`--confirm` and a restore kept the fault. A policy of version 2 also ended memories that had left its namespace before it was set.

**Cause.** A stored policy kept its version's rule until the operator set it again.

**Fix.** The control group's leader [restates every such policy](../restating-policies.md) by itself.

**Tests.** `internal/verify/cases/test_upgrades.py`, `internal/control/old_policies_test.go`, and the kinds "restated policies" of `TestErasesAndPoliciesMeanWhatTheDocsSay`.
