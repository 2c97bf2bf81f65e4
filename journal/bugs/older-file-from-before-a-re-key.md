# A copy that had gone came back from an older file

**How it showed.** A tester of clusters found it on real processes. A source at store floor 3 exports, touches a memory, re-keys it and exports again.
Import the second file, erase the copy or let it expire, and import the first. The memory was back under its old name.

**Cause.** Without a pedigree only times tie two names together, and the rule took the copy for the earlier write.

**Why the model missed it.** It re-keyed all clusters at once whenever lines could lack pedigrees, so no such line ever came under a strange name.
`TestASourceThatReKeysAloneRevivesNothing` now lets a source re-key alone, at each pair of floors. The model also allows a refusal of a line from an older file than a copy that went.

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

## Still open

These were argued, and no fix was run. In the first three, the line and the evidence look the same as in an import that must succeed.

| Case | The import that looks the same |
|---|---|
| Both files are of version 2, with a touch between | One file, in which a memory goes during the move. The two lines share no field. |
| The older write comes in a third cluster's later export | A later page of a cluster that has merged several files. Evidence of floor 3 does not name the exporter. |
| A restore has lost the copy's import | Any import of older memories after a restore and an erase. A note of each import at the backup's target would tell them apart. |
| The name has had an import, and the owner has over 16,000 to 32,000 copies | None. The leader's search would first have to judge each line, or it would refuse a file that is imported twice. |

**Tests.** `TestACopyThatWentStaysOutInEveryOrderOfTwoFiles` and those after it in `import_rekeyed_test.go`. The open cases are four marked tests in `import_open_test.go`.
