# One writer outran the sweeper, and no erase in its shard was purged

**How it showed.** With `--purge-within 1m`, one writer saved 14,000 short-lived rows with embeddings a second. The expiry lag rose by a second
each second, and the receipts of all owners in that shard stayed `erased`.

**Cause.** A node had one sweep of at most 1,024 rows in the log, and rested after it. Writers may have any number of batches there.
A purge covers only what was dead when the shard last had nothing to sweep.

**Fix.** A shard that is a 32nd of the period behind sweeps in rounds of many batches, without a rest (`node/hurry.go`). If it is still behind
a 16th later, its leader refuses puts until it is clean (`node/admission.go`). No entry changes its effect, so this works at every store floor.

**Not chosen.** Refusing alone: rows that were taken long ago can come due together, and no refusal helps then. A separate time for erases:
it changes stored state, and expired rows have the same deadline.

**Cost.** While a shard hurries, its writes may wait behind about 100 ms of sweeping. A refusal hits all of the shard's writers, not only the one at fault.

**Tests.** `TestOneWriterHoldsUpNoPurge`, `TestAMassExpiryHoldsUpNoPurge` and `TestAShardThatCannotCatchUpRefusesOnlyNewPuts` in `internal/node`.

**Found by.** A stress test of `0a752e6`.
