# A target that was put back across a change of its key was not marked

**How it showed.** The known issues listed it. A node saw that the target lacked a confirmed erase, but left no mark. So a restore with the former key found no gap,
and only the time of the loss stood in its way.

**Cause.** The node first reads the lineage, to see that the target is its cluster's. That failed, since the lineage had the former key.

**Fix.** A target that has the shard's own journal, and a key that the node cannot use, is marked all the same. Only the names of marks are read, so they are written without a key.

**What remains.** If all nodes see one clone, none can tell.

**Test.** `TestATargetThatIsPutBackAcrossAChangeOfItsKeyShowsItsGap`.
