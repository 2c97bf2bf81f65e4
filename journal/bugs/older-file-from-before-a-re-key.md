# A copy that had gone came back from an older file

**Since then.** From store version 5, [the mirror rule](../mirror-rule.md) refuses the lines that were left, as `TestAValueThatItsSourceEditedAndReKeyedStaysOutOfAnOlderFile` shows.

**How it showed.** A tester of clusters found it on real processes. A source at store floor 3 exports, touches a memory, re-keys it and exports again.
Import the second file, erase the copy or let it expire, and import the first. The memory was back under its old name.

**Cause.** Without a pedigree only times tie two names together, and the rule took the copy for the earlier write.

**Why the model missed it.** It re-keyed all clusters at once whenever lines could lack pedigrees, so no such line ever came under a strange name.
`TestASourceThatReKeysAloneRevivesNothing` now lets a source re-key alone, at each pair of floors. The model allows a refusal of a line from an older file than a copy that went, unless both have pedigrees.

**Fix.** A line also fits a later write that came in a later export. The pages of one file are read and imported in order, so a move never meets that, unless it is [imported in parts](file-imported-in-parts.md).

| Sibling | Found by | Fix |
|---|---|---|
| The older line has a pedigree from before the re-key, and the copy came without one | Reasoning | Such a line is searched for too. One key for each owner has the latest export of a copy without a pedigree, so other imports search nothing. |
| One file is of version 2, and the other later | Reasoning | The order of revisions counts, not only their equality. |
| The content is an edit, which is later than its `updated_at` | The model | The copy's export bounds it. |
| A later line had replaced the copy, and is live | The model | A live, later copy with the line's `created_at` refuses it. |
| A third file had brought in the older name | The model | New content or a touch under a known name is held against copies from later exports. |
| At floor 4, an expired older line set a pedigree's evidence back | The model | That evidence only moves forward. |

**Cost.** An older file without pedigrees is refused where its times fit a later copy that has gone, though that was another record or another source's.
Batches that change memories under known names may now read the owner's evidence too, up to 32,768 keys. This was not timed.

**Not taken.** To ask that the copy's write followed the line's export. That needs slack for writes in flight, and then one short-lived memory could stop a move.

**Tests.** `TestACopyThatWentStaysOutInEveryOrderOfTwoFiles` and those after it in `import_rekeyed_test.go`.

## A large owner's line under a known name

**How it showed.** The author of the fix for the above found it by reasoning. With 34,000 copies and three files, the second file's erased value was back, on real processes too.

**Cause.** The leader's search took only new names, so that it would not refuse a file that is imported twice.

**Fix.** It also takes a line under a known name, if that has no ancestors and is a later revision of a live, untouched copy, and holds it only against copies from later exports.
A sibling, found by reasoning, held for owners of any size: the copy had a pedigree, and the older line none. The owner's latest export now counts each copy that may have been re-keyed.

**Cost.** Such a batch reads all the owner's evidence; at floor 3, so do the changed lines of a later file.

**Left at first** for any other line under a known name. The attempt took each that was later than all that is here. But the search does not look at erases, so a file that was imported twice [got `conflict`](import-guards-refuse-ordinary-use.md) for lines that it should skip as `erased`.
`TestALargeOwnersErasedCopyStaysOutOfAnOlderFileWhoseEarlierCopyHasGone` showed it.

**Tests.** `TestALargeOwnersErasedCopyStaysOutOfAnOlderFileWhoseNameHasHadAnImport`, `TestALargeOwnerTakesALaterFileTwiceThoughCopiesHaveGone` and `TestACopyWithAPedigreeStaysOutOfAnOlderFileWithoutOneWhoseNameHasHadAnImport`.

[A restore](restore-loses-a-re-keyed-copy.md) and [a third cluster](copy-comes-by-two-ways.md) have entries of their own.

## Left at first, with no fix: two files of version 2

A source exports `notes/1`, and its copy is erased here. In one history the source touches it and re-keys it to `archive/1`. In the other it puts a new `archive/1`.
`TestATouchAndAReKeyOfVersion2LookLikeANewMemory` shows the same bytes in both lines and both shards, and the docs promise that a later export brings the second.

The attempt was to let such a line fit every copy of version 2 that has gone. It kept the erased memory out, and refused the twin. That is worse: after one erase or expiry, it would refuse the rest of the owner's first move and each new memory of every later file.
The only way on would be to remove `origin`, which makes a line of version 2 a plain put that no erase keeps out. A hash of the value would tell most twins apart, but would outlast the erase, and a re-key of fields changes it.

`TestAnErasedCopyOfVersion2StaysOutThoughItIsTouchedAndReKeyed` showed it.

## Left at first: an edit between the files

The model found it at seed 2652 of `TestASourceThatReKeysAloneRevivesNothing`. The source re-keys a memory and edits it in bulk at floor 3. Its older file then brings the replaced value in beside the live copy, under the old name.
`endedContentOf` takes a live copy for a replacement only if its `updated_at` is later, and an edit keeps that time.

No rule can decide it. In the twin history, one batch has put two memories, and the later file with the second is imported first.
`TestAnEditAndAReKeyAtFloor3LookLikeAnotherMemoryOfTheBatch` shows the same bytes in both lines and both shards, and there the line must be saved.

The attempt also counted a copy with the same times, a higher revision and a later export. It kept the value out, on real processes too, and passed the model's 400 histories.
But so are all memories of one batch on later pages. Of a file of 3,000 untouched memories whose last third was imported first, 600 got `conflict`; without it all arrive. `TestABatchOfVersion3IsImportedInParts` keeps that so.
`TestAValueThatItsSourceEditedAndReKeyedAtFloor3StaysOutOfAnOlderFile` showed it.
