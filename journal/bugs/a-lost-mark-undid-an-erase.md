# A lost mark undid a confirmed erase

**Found by** a tester of fixes, who put a shard's former mark back in place of its newest. It came with [the fix of torn batches](a-restore-tears-a-batch.md), so `8f6e57b7` does not have it.

**How it showed.** The cluster was lost within 4 s of an erase. The restore passed, and had the erased memory.

**Cause.** A restore takes notes without a mark only if increments or a watermark have passed them. Most erases wait for no increment, so only the mark said that they were confirmed.

**Fix.** A run of notes says that it is final, and then counts without a mark. One that waits for no increment is final at once. Any other is written again, beside its mark.
Older binaries pass over the word, so it needs no floor. The runs that `623c70bf` has written lack it, and are read as before: to take them all would tear batches, which needs no fault of the target.

**What failed first.** The simulator, which now repeats its restores with the marks put back, found a paused leader whose early run came late and replaced the final one. An early run now has a name of its own. To write it only where none is would list a whole folder each time.

**Not chosen.** A run could name the increments that it waits for. But an erase is confirmed without them if they fail.

**Cost.** A shipment that waits for increments takes one more write, which on S3 goes beside the mark, and its voters look only after that.

**Tests.** `TestARestoreKeepsAConfirmedEraseWhoseMarkIsLost` and `TestALateEarlyRunLeavesTheFinalOne`.
