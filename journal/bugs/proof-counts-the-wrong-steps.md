# A proof refused an ordinary batch, and let a costly one run out of time

**Found by** the tester of [the limit on a batch's proof](batch-of-erases-has-no-bound.md).

**How it showed.** A batch put 500 memories with 16 sources each and erased 500 others, in a namespace that has its owner's name. It got `too_large`, though the release serves it.
And after 25 re-keys, 1,000 erases of absent keys with `{id}` in them ran for 10 s and got `outcome_unknown`. So did 500 puts and 500 erases in one thread.

**Cause.** The search for an erase's own record went through all earlier puts before it looked the name up. So did the search for each other spelling of a thread, though the first put clears the erase.
And a pattern counted once for each row, but is held against every name that the row has had.

**Fix.** A search that is one lookup makes that first, and a put to the thread ends the doubt about its spelling. A pattern counts once more for each re-key.

**Cost.** After many re-keys, fewer erases of absent names that look like patterns fit in one batch.

**Tests.** `TestAnEraseOfAStoredKeyIsHeldAgainstNoPut`, in `internal/store/shard/proof`, and `TestAPutToAThreadClearsEachSpellingAtOnce` and `TestAPatternCountsForEachNameThatARowMayHaveHad`, in `internal/store/shard`.
