# A skipped line's former owners were not kept, so an erased memory came back elsewhere

**Showed.** A tester of copies let B import A's `ana` at store floor 3. A renamed her to `bea`, and M imported that. A went to floor 4, and M imported its new file,
whose line named `ana` and was skipped as `unchanged`. B erased `ana`, imported M's export, and served the erased value under `bea`.

**Cause.** Only a saved line had its `former_owners` [kept](former-owners-lost-in-a-third-cluster.md).

**Fix.** So has a line that is `unchanged` or `changed`, if the owner has had an import; a backup looks for the names only then. Nothing else was tried.
A line that is `erased` brings none, or it would undo the owner's erase of them. Nor does one that is `expired`, a verdict that can hide an erase.
If all of an owner's lines are such, M stays as it was before that file, as with [renames below floor 4](source-renames-the-owner.md). Store version 5 replaced all this with [the mirror rule](../mirror-rule.md).

**Cost.** A request that saves nothing may read the owner's names, and write them once. This was not timed.

**Test.** `shard.TestASkippedLineBringsItsFormerOwners`.
