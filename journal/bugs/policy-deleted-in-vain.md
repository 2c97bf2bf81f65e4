# A policy was "deleted", and went on ending memories

**Found by** a tester of the listed bugs.

**How it showed.** After `notes` went to `archive`, `lethe policy delete archive` succeeded, and so did a longer lifetime on `archive`. The policy on `notes` still ended memories there.

**Cause.** A policy keeps the name that it was set on, and a delete of any other name passed for a repeat.

**Fix.** The control leader refuses a delete of a name without a policy while another policy caps names there. It refuses a longer lifetime where a shorter policy has followed its memories, unless it is confirmed.

**Cost.** A repeated delete is refused if a parent or a child still has a policy.

**Test.** `TestAPolicyIsNeitherDeletedNorLoosenedInVainByItsMemoriesNewName`.
