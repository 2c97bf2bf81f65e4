# A list by key kept a filter's old meaning

**Found by** a tester of the fixes of store version 8.

**How it showed.** After the raise to 8, a list by key of 20,000 memories missed those with a time without seconds, though other lists and searches found them. That lasted until the leader restarted.

**Cause.** The fence changes what a filter matches. A leader's sorted keys hold the matches, and were thrown away only after a re-key or a restore.

**Fix.** They go at a new fence too.

**Test.** `TestSortedKeysFollowAFilterAcrossTheFence`.
