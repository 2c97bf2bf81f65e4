# After a restore, a copy that had gone came back under its other name

**Since then.** From store version 5, [the mirror rule](../mirror-rule.md) refuses the lines that were left, as `TestACopyThatWentStaysOutUnderItsOtherNameThoughARestoreLostItsImport` shows.

**How it showed.** Back up, import a re-keyed memory, erase it, restore, and import a file from before the re-key. It was back, on real processes too. So was a copy that had been given an earlier deadline, in either order of the files.

**Found by.** Work on the fixes for imports, by reasoning.

**Cause.** Only the evidence of the import ties the two names together, and the backup did not have it.

**Fix.** If both clusters are at store floor 4, the backup's target learns enough.

- The import of a line whose pedigree shows a re-key leaves one note for its batch. Nothing waits for that but a later erase. A restore keeps the time of the last erase that followed such a note, and the owner's older lines are refused.
- An earlier deadline for a copy also notes its pedigree. The usual rules then apply.

| Option | Why not |
|---|---|
| Refuse every line that is older than a restore and an erase | Tried. An ordinary lost import could not be run again if its owner had erased anything. |
| Let any earlier deadline count as an erase does | By reasoning: it would refuse the other lines of a lost import, which must come in. |

**Cost.** A new field in notes, and one more note for each such batch and each shortened copy. For an owner with such an erase, all content that is older than it is refused for good, unless this cluster makes the re-key too, or `origin` is removed. Not timed.

**Tests.** `restore_import_test.go`.

## Left at first

These were fixed, and the fixes undone, since they [refused imports without any re-key](import-guards-refuse-ordinary-use.md). Their tests showed them.

| Case | The attempt | What it refused | Test |
|---|---|---|---|
| An erase, with a backup from floor 3, which notes no imports | Count any erase since the backup | A first move of that owner, and each increment | `TestAnErasedCopyStaysOutOfAnOlderFileThoughARestoreLostItsImportAtFloor3` |
| An erase of a copy without a pedigree, whose old name has had an import | Note each line that may have been re-keyed | The lost increment, after an unrelated erase | `TestAnErasedCopyOfVersion3StaysOutUnderAKnownNameThoughARestoreLostItsImport` |
| An earlier deadline for a copy without a pedigree | Note the copy's evidence, and restore it | The earlier pages of the lost file | `TestAnExpiredCopyOfVersion3StaysOutUnderItsOtherNameThoughARestoreLostItsImport` |

## After a shared re-key

**How it showed.** A tester of imports found that the erased copy also came back if this cluster had ever re-keyed the line's name, in 3 of 3 runs on real processes.

**Cause.** Any past name passed for the source's re-key, made here too, which is the refusal's way on.

**Fix.** If no re-key here gave the copy its name, its note counts this cluster's re-keys. None of those passes for the source's, so the refusal holds until there is another. The tester's case now gets `conflict` on real processes.

**Cost.** One more field in such notes. That owner's older lines are also refused under names that were re-keyed here, until this cluster re-keys again.
The note is for a whole owner. A tester of imports ran a lost file again after an unrelated erase. It had five lines under a shared re-key's name, and one that only the source had re-keyed.
Before the fix 5 of 6 were saved, and since then none, in 3 of 3 runs. All 6 are saved once the missing re-key is made here.

**Tests.** `TestAnErasedCopyStaysOutThoughARestoreLostItsImportAfterASharedReKey` and `TestALostImportCanBeRunAgainOnceTheSourcesLaterReKeyIsMadeHereToo`.

**Left at first.** Any later re-key here passes for the source's. By reasoning, so does one that gave the lost copy a part of its name, such as a parent namespace.
The attempt was to let no re-key pass. It kept the copy out. But where both clusters had made the same re-key, one unrelated erase then refused the lost import for good, as `TestALostImportCanBeRunAgainThoughBothClustersHadReKeyed` showed.
A pedigree says that there was a re-key, but not which. `TestAnErasedCopyStaysOutThoughARestoreLostItsImportBetweenTwoReKeys` showed it.

## After a second restore

**How it showed.** A tester of imports went on from the last case: a backup, an import that a shared re-key had named, an unrelated erase, and another restore. The erased copy came back from the older file, in 2 of 2 runs.

**Cause.** The second restore's notes replaced what the backup held of the first, and with it the count of re-keys.

**Fix.** The restore keeps the later time and the greater count. That costs nothing but the refusals that the first restore had begun.

**Test.** `TestAnErasedCopyStaysOutThoughASecondRestoreLosesAnotherImport`.

## Left at first: a policy

A policy ends a copy without any note. A policy on `notes` hides the lost copy in one history. In the other the lost line was `archive/1` all along, and must come in again. The target has the same notes in both.
Two fixes were built for lines with pedigrees, and neither was kept.

| The attempt | What it kept out | How it failed |
|---|---|---|
| Refuse a re-keyed line if any policy would have outlasted it | The copy under its later name, but not under its earlier | A lost import could not be run again beside a policy on another namespace: `TestALostImportOfReKeyedLinesCanBeRunAgainThoughAnotherNamespaceHasAPolicy`. |
| Note each imported line's pedigree and name. After a restore, refuse it under another name if a policy would have outlasted it. | Both | Every plain move leaves a note for each line, which `TestAMoveWithoutAReKeyLeavesNoNoteForTheTarget` forbids. On real processes, after a move of 6,000 lines while the target was down, a new leader's first 4 unrelated puts got `outcome_unknown`. Without it none did. |

By reasoning, the second also makes a restore hold a note for each line in memory. It would be sound only if imports waited for the target, since a policy that is already in force ends a copy with no later note.

`TestAReKeyedCopyStaysHiddenThoughARestoreLostItsImport` and `TestACopyWithAPedigreeStaysHiddenThoughARestoreLostItsImport` showed it.
