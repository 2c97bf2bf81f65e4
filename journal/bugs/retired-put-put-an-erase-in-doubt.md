# A batch with a retired name got `conflict` for its erase, and not `name_retired`

**Found by** the drill with all faults, seed 30106, after ten re-keys.

**Cause.** An erase's proof counts the puts of its batch as records. One with a retired name could never be saved, but looked like a second meaning of the erased name.

**Fix.** The proof leaves such a put out. The log then refuses the batch, and names the put.

**Test.** `TestAPutOfARetiredNamePutsNoEraseOfItsBatchInDoubt`.
