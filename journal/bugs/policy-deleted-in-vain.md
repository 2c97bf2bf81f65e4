# A policy was "deleted", and went on ending memories

**Found by** a tester of the listed bugs.

**How it showed.** After `notes` went to `archive`, `lethe policy delete archive` succeeded, and so did a longer lifetime on `archive`. The policy on `notes` still ended memories there.

**Cause.** A policy keeps the name that it was set on, and a delete of any other name passed for a repeat.

**Fix.** The control leader refuses a delete of a name without a policy if another policy has followed its memories there. It refuses a longer lifetime where a shorter policy has followed its memories, unless it is confirmed.

**What failed.** The first rule refused whenever any policy capped the name, a parent's too. The simulator, which polls a delete by repeating it, was then refused beside nested policies.

**Cost.** A repeated delete is refused if another policy has followed its memories to that name.

**Test.** `TestAPolicyIsNeitherDeletedNorLoosenedInVainByItsMemoriesNewName`.

**Found again** by a tester of this fix, with random patterns. The check looked only at a policy's own spelling, so a delete of `archive/{owner}` passed while the policy on `memories/ana` capped it.
It now looks at every spelling: `TestAPolicyIsNotDeletedInVainByLangGraphsNameForItsMemories`.
