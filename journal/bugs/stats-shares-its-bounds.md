# Stats miscounted an owner within both of its bounds

**Found by** a tester of re-keys, erases and search.

**How it showed.** Beside a writer who only overwrote, 6,000 memories of 2.4 MB counted as 5,994 to 5,999.

**Cause.** Bytes and memories shared one budget for a page, and a record that is overwritten between two pages is in neither.

**Fix.** A page ends at either bound by itself.

**Cost.** A page may do up to twice the work.

**Test.** `TestStatsWithinBothBoundsTakeOnePage` in `internal/store/shard`.
