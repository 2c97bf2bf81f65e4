# One owner's backlog had other owners' puts refused

**Found by** the promise check, seed 4024, once.

**How it showed.** Beside a noisy owner, a rollback and a drain, on nodes of 96 MB that shared three cores, quiet owners' puts got `overloaded` for about 30 s.

**Cause,** by reading and in the node tests' cluster. A leader refused all puts once its oldest proposal had waited 1 s, whoever filled the queue. An owner's own limit begins only when the node is a quarter full.

**Fix.** The leader weighs its queue by owner (`node/admission.go`). A put is let in if one other owner would still hold over half of it. No entry changes.

**Cost.** Beside one owner's backlog the queue can be twice as long. The node's bounds on requests are as they were, and at half of them all puts are refused as before.
The others' puts still wait their turn in the log. Two owners who share a backlog evenly are plain overload. One quiet owner in 256 shares the noisy one's count, and is refused with it.

**Seed 4024 after the fix** still missed its 6 s in three of five probes, with `--purge-within 40s`. One names [the sweep's refusal](slow-sweep-refuses-puts.md), and two only timed out.
With 24 hours all five held. That is one run of each, on a machine with other work, and none with 24 hours before the fix.

**Tests.** `TestOneOwnersBacklogRefusesNoOtherOwner` and `TestOtherOwnersAtMostDoubleOneOwnersBacklog`. `TestABacklogOfTheMajorityRefusesOnlyNewPuts` shows that a backlog of many owners still refuses all.
