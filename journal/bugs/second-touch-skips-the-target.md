# A second touch was acknowledged without the backup target

**How it showed.** With the target away, a touch to 6 s got `outcome_unknown`. The same touch, sent again without an idempotency key, succeeded at
once. The memory expired, the cluster was lost, and a restore brought the memory back for ever.

**Cause.** A write leaves a note only if it ends a record sooner than the row that it replaces. The first touch had replaced that row, so the second
had no note and waited for none. The same held for a put after an unconfirmed erase, or after an unconfirmed policy had hidden the row.

**Fix.** The leader keeps an index of the notes that the target may lack (`shard.Owed`). A write with a deadline waits if one of them covers its
record under any name. A new leader builds the index from the journal, and a split's child asks its parent on the same node. No entry changes
its effect, so this holds at every store floor.

**Cost.** In an outage such writes get `outcome_unknown`. The index holds 16,384 scopes; beyond that, and in a child whose parent is not on the
node, every put and touch of the shard waits. With nothing unshipped a write pays one comparison.

**Not taken.** Waiting for the shard's last shortened deadline misses erases and policies, and lets one touch hold up the whole shard for the
outage. Looking through the notes while the entry applies would count against the request's work, and so change what old logs mean. Reads have [a rule of their own](seen-expired-in-an-outage.md).

**Test.** `TestADeadlineWaitsForEarlierEvidenceOfItsRecord` in `internal/node`, and beside it those for re-keys and imports.
