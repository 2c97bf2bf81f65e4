# After a restore, a copy that had gone came back under its other name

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

**Cost.** A new field in notes, and one more note for each such batch and each shortened copy. For an owner with such an erase, all content that is older than it is refused for good, unless this cluster has re-keyed the name too, or `origin` is removed. Not timed.

**Tests.** `restore_import_test.go`.

## Still open

These were fixed, and the fixes undone, since they [refused imports without any re-key](import-guards-refuse-ordinary-use.md). Their tests are expected to fail.

| Case | The attempt | What it refused | Test |
|---|---|---|---|
| An erase, with a backup from floor 3, which notes no imports | Count any erase since the backup | A first move of that owner, and each increment | `TestAnErasedCopyStaysOutOfAnOlderFileThoughARestoreLostItsImportAtFloor3` |
| An erase of a copy without a pedigree, whose old name has had an import | Note each line that may have been re-keyed | The lost increment, after an unrelated erase | `TestAnErasedCopyOfVersion3StaysOutUnderAKnownNameThoughARestoreLostItsImport` |
| An earlier deadline for a copy without a pedigree | Note the copy's evidence, and restore it | The earlier pages of the lost file | `TestAnExpiredCopyOfVersion3StaysOutUnderItsOtherNameThoughARestoreLostItsImport` |

**After a shared re-key.** A tester of imports found that the erased copy also comes back if this cluster has ever re-keyed the line's name, in 3 of 3 runs on real processes.
Any past name passes for the source's re-key, made here too, which is the refusal's way on. To drop that exception would close that way. To tell the two apart, the evidence would have to say which re-keys came before the erase.
Neither was run. `TestAnErasedCopyStaysOutThoughARestoreLostItsImportAfterASharedReKey` is expected to fail.

**A policy** ends a copy without any note. A policy on `notes` hides the lost copy in one history. In the other the lost line was `archive/1` all along, and must come in again. The target has the same notes in both.
To refuse both would stop the repeat of an import wherever any namespace has a policy that is shorter than the lines' age; `TestALineStaysHiddenThoughARestoreLostItsImportAndThePolicy` requires those lines.
At floor 4, a note of each imported line would tell them apart. That was not tried.

`TestAReKeyedCopyStaysHiddenThoughARestoreLostItsImport` is expected to fail.
