# One owner's backlog had other owners' puts refused

**Found by** the promise check, seed 4024, once. **This bug is open, and no fix has been tried.**

**How it showed.** Beside a noisy owner, a rollback and a drain, on nodes of 96 MB that shared three cores, quiet owners' puts got `overloaded` for about 30 s.

**Cause,** by reading. A leader refuses all puts once its oldest proposal has waited 1 s, whoever filled the queue. An owner's own limit begins only when the node is a quarter full.

**A lead.** Refuse the owners that hold much of the queue first, and the others at a longer one.

**Test.** `TestOneOwnersBacklogRefusesNoOtherOwner` is expected to fail.
