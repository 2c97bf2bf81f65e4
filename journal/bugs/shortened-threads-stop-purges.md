# Shortened threads stopped a shard's purges

**How it showed.** A tester of threads closed 3,000 threads of an owner with 100,000 other memories. Another owner's erase was not purged after 100 s, with a limit of 30 s.

**Cause.** Nothing listed a thread's rows, so the sweep of each read all the owner's rows since its first.

**Fix.** A lifetime that begins at store floor 6 lists its rows, at the cost of one more key for each. For older ones, one pass over the owner takes all threads that have ended.
That alone would still read a large owner every few seconds while threads keep closing, and an older thread that has begun anew still takes a pass of its own.

**Tests.** `shard.TestShortenedThreadsAreNotEachSweptThroughAllOfTheOwnersRows`. Its 50 threads beside 2,000 memories took a sweep of 100,151 rows. They may now take 500, or 2,500 if they are older.
