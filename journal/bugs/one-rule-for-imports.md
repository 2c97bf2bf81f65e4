# Imports revived, kept or lost memories that had been touched, renewed, edited or re-keyed

**How it showed.**

| Steps | Result |
|---|---|
| Move a memory, erase it here, touch or re-key it there, and import that export | It was back. |
| Import a value, and then its replacement, which has expired by then | The old value stayed for ever. |
| Redact a value in bulk or rename a field, and import an older line | The change was undone. |
| Import a memory whose source renews it, let the copy run out, and import it again | It was skipped, with exit 0. |

**Cause.** `updated_at` served as a write's identity, its order and its content's version. A touch changes it without new content, and a
renewal, an edit and a re-key each keep it while they change something else.

**Fix.** From store version 4 a row keeps a pedigree: the record and time of the put that made its content, and the clusters that have held it.
Content comes in once, and later lines only move its deadline. An expired line applies like any other. The evidence of an import says whether a
local write has replaced the copy. What cannot be decided is refused with its cause. At floor 3 the leader waits for the owner's earlier writes,
tries each import under both rules, and refuses a line where they differ.

| Option | Why not |
|---|---|
| Only list the clusters that have held the content, in the evidence | It misses the other direction. A copy is erased here, its source touches it, and the line has never been here by its own account. That needs the time of the put, which a touch destroyed. |
| Keep that time in the evidence | Every touched record would leave a key for ever. |
| Put hashes of the content into each line, to tell edits | The exporting cluster can tell without them: a row that has the line's revision, and has not been moved since, is what was exported. Elsewhere an edit is refused. |
| Skip what cannot be proven | A live memory would be left out of an import that succeeds. |

The model found about a dozen faults in the drafts, most in fewer than one history in 1,000, and all in histories that began at floor 3. Most came from an edit or a touch there, which leaves no time for its content.
In one, a source's later revision was an older write, which that source had itself imported.

A later sweep showed that a memory which was moved back ran out for good while its source renewed it. What counts now is who gave the last deadline, not where the put was.
A line also sums up the first names of its ancestors, if its source has re-keyed them. Otherwise what was made of an erased memory came back under them.

A source that renames the owner has [its own entry](source-renames-the-owner.md), and so has [what is left below floor 4](re-keyed-lines-without-pedigrees.md).

**Cost.** An overwritten or touched row is 10 bytes longer, and an imported one 43. Each imported record leaves a second key of evidence, and an expired
line leaves one. At floor 3 a leader applies each import twice, and the owner's other writes wait for it to be logged. A line has about 140 bytes more. Editing another cluster's file and importing it a second time is refused.

**Tests.** `TestAtFloor3AnImportIsTriedAfterTheWritesAheadOfIt`, `TestClustersThatExchangeFilesReviveNothingAndLoseNothing`, and the stories in `import_rule_test.go`.
