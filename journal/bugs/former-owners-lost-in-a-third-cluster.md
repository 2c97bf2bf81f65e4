# What a third cluster made of an erased memory came in under its owner's new name

**Showed.** A tester of names let B import A's `ana`. A renamed her to `bea`, M imported that, and derived a summary from her memory. B erased `ana` and imported
M's export. The memory was refused, and the summary saved. A put that overwrote the memory in M got in too.

**Cause.** Only a row that was saved from a line kept its `former_owners`. M had renamed nobody, so a row that was put there had none, and its line sent no notice.

**Fix.** From store floor 4, a put inherits the former owners of its live sources and ancestors, and of the record that it replaces.

| Option | Why not |
|---|---|
| Keep the names for the owner, beside `Imports.From` | That evidence outlives an erase of the owner, and must hold no name. |
| Collect them from the ancestors at the export | It misses ancestors that have expired, and overwrites. |

**Cost.** Such rows are longer by those names. A derived put reads one more key and, if its owner has had an import, looks its sources up twice.
One whose sources come to more names than a line may have gets `too_large`.

**Test.** `shard.TestWhatAThirdClusterMadeOfAnErasedMemoryStaysOutThoughItsOwnerIsRenamed`.
