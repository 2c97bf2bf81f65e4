# A get missed an erase within its window

**Found by** a tester who held a record of requests against the promises.

**How it showed.** An erase was at most 3.6 s old, and a get that asked for 4.2 s showed none. The clocks had gone from 500 ms slow to 500 ms fast.

**Cause.** The window had no room for the clocks' error.

**Fix.** The shard widens it by `clock.MaxSpread`.

**Cost.** A slightly older erase may show, with its age.

**Test.** `TestTheWindowOfErasesAllowsForTheClocksError` in `internal/store/shard`.
