# What a third cluster made of an erased memory came in under its owner's new name

**Showed.** A tester of names let B import A's `ana`. A renamed her to `bea`, M imported that, and derived a summary from her memory. B erased `ana` and imported
M's export. The memory was refused, and the summary saved. A put that overwrote the memory in M got in too.

**Cause.** Only a row that was saved from a line kept its `former_owners`. M had renamed nobody, so a row that was put there had none, and its line sent no notice.

**First fix, undone.** A put inherited the former owners of its live sources and ancestors, and of the record that it replaced. A tester of leaders found that this missed
a line with times and no `origin`, and a put whose ancestor had expired. It also [held every node's loop](former-owners-stall-the-loop.md).

**Fix.** From store floor 4, the names that saved lines bring are kept once for the owner, and every exported line of that owner lists them. No row has them.
They outlast the records, so they are sealed under the owner's name. An erase of the owner deletes them. A backup has them, and a restore leaves them out if such an erase came after it.

| Option | Why not |
|---|---|
| Keep the names in `Imports` | That evidence outlives an erase of the owner, and each derived put would decode them. |
| Collect them from the ancestors at the export | It misses ancestors that have expired, and overwrites. |

**Cost.** A key and a kind of backup item in store version 4. An erase of an owner deletes one more key, and each page of an export reads one more.
The owner's own memories now bring notices too, also once all copies have gone. So they are refused where a copy would be, with the same way out.
A line that would give its owner more names than a line may have gets `too_large`.

**Tests.** `shard.TestWhatAThirdClusterMadeOfAnErasedMemoryStaysOutThoughItsOwnerIsRenamed`, `TestFormerOwnersAreKeptUntilTheOwnerIsErased`, `TestAnOwnerKeepsNoMoreFormerOwnersThanALineMayHave`.
