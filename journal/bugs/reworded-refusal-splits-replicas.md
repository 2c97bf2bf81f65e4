# A reworded refusal made old and new replicas differ

**How it showed.** In an upgrade from store version 3 under faults, an old node was outvoted on its state hash, and stopped. One put, erase and put again through LangGraph's routes was enough. It was never released.

**Cause.** The fix for a retried put of a derived item added four words to the message of `recently_erased`. A shard stores a refusal whole, for repeats, so the words are part of the replicated state.
The simulator plays every version with one build, and the upgrade drill draws no such put, so neither could see it.

**Fix.** The old words are back. No other stored message of the shard or the control group had changed.

**Test.** `shard.TestReleasedVersionsStoreTheSameBytes` holds a history with each common refusal to the hashes that the released code gives.
