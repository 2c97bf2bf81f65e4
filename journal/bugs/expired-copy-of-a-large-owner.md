# A large owner's expired copy came back under a name that its source had re-keyed

**How it showed.** The author of the fix for [the smaller case](re-keyed-lines-without-pedigrees.md) found it by reasoning, and marked a test. Import over 32,768 memories of one owner from store floor 3, let one expire here,
re-key it at the source, and import its new line. It was back, on real processes too.

**Cause.** Such a line is tied to its copy only by its times, and an entry may not read that much evidence.

**Fix** (`store/shard/import_search.go`). The leader reads it all before it logs the batch, in slices and off its loop, as it proves an erase. It refuses a line with `conflict` if a copy that has gone fits it.
Nothing stored or sent changes, so it works at floor 3, and for copies that version 3 imported.

During a long import some copy is likely to expire, and would fit most touched lines. So this search rules out one more case, if the owner has had only one source and that source had none: a line that was written over a minute before
the copy's export is of the same record only if their times are equal.

| Option, by reasoning | Why not |
|---|---|
| Refuse all such lines | Every large import from floor 3 would stop half way. |
| Store the latest time and revision of the owner's copies, and refuse what is older | It refuses records that were rewritten during the export, though nothing has gone. Floor 3 cannot store it. |
| Index the copies that have gone, by time | It would lack those of floor 3. |

**Cost.** Each batch with new names reads all the owner's evidence, while that owner's writes wait, so the whole import is quadratic. That is so for lines without a pedigree, and for those whose source has re-keyed them.
One owner of 100,000 memories took 33.5 s against 16.4 s before, in one run each of one node on two shared cores. Holding every copy against every line took 80 s, so most are now ruled out for the whole batch.

**Tests.** `TestAnExpiredCopyOfALargeOwnerStaysOutThoughItsSourceIsReKeyedAtFloor3` and `TestACopyThatRunsOutDuringALargeImportStopsNoTouchedLine` in `internal/store/shard`.
`TestALeaderSearchesALargeOwnersCopies` in `internal/node`.
