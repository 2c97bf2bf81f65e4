# A memory expired while its renewal waited behind other owners' batches

**Found by** the tester of [the bound on waiting replies](waiting-replies-pass-the-memory.md), which caused it. The release does not have it.

**How it showed.** The backup target of a node of 256 MB was away, and 128 owners repeated a batch that gets 1 MB and erases a key. Another owner's get with `refresh_ttl` waited 7.8 s,
and its memory expired meanwhile. The batches got their `outcome_unknown` after over 10 s, and not within 3.

**Cause.** Each batch held its room for as long as it waited for the target, so the line moved by a few replies a second. Reads that renew stood in the same line.

**Fix.** Reads that renew have a gate of their own. A batch waits for the target before it runs its reads, unless they renew.

**Cost.** Waiting replies may hold half as much again. Batches that both renew and wait for the target still hold up other batches.

**Tests.** `TestBatchesAtADeadTargetHoldUpNoRenewal`, `TestBatchesAtADeadTargetHoldUpNoOtherBatch`
