# After a re-key, a summary could not be moved

**Showed.** A tester of operations re-keyed the 1,000 turns of a summary to a longer namespace. Its exported line then got `too_large` in every other cluster.

**Cause.** The limit of 64 KiB counts ancestors by their first names. An export has the present ones, which are the first in the cluster that imports them.

**Fix.** From store floor 4 a copy's ancestors may take 1 MiB, and so may those of a put that adds none to its record's. Making the growth a collision would
refuse a harmless re-key, and help no cluster that has made it already.

**Cost.** A row's lineage may be as large as its value. Below floor 4, or past 1 MiB, the line is still refused by name.

**Test.** `shard.TestASummaryMovesThoughAReKeyHasLengthenedItsAncestors`.
