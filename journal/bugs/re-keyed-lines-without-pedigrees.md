# A re-key at the source brought back erased copies that had no pedigree

**Since then.** Floor 3 is no longer served, and `TestAReplacedValueOfVersion2StaysOutAfterItsExpiredReplacement` passes. What floor 3 had skipped is [a bug of its own](replaced-value-after-floor-3.md).

**How it showed.** Import a file from a cluster at store floor 3, erase the copy, re-key the source, and import its next export. The memory was back.
So was what the source had made of it. It also happened if the source rose to floor 4 in between, since the first copy had left no evidence of a pedigree, or if a restore had lost that evidence.
And at floor 3, an older file brought in a value after its replacement had been skipped as expired.

**Cause.** Evidence is found by name or by pedigree, and such a line shares neither with its copy. Floor 3 stores nothing for an expired line.

**Fix.** A re-key keeps a record's times, and the evidence has those of each copy. A line under a new name
is refused if a copy that has gone, by an erase or a deadline, fits between its creation and its last write. A pedigree says whether its content was ever re-keyed, so other lines need no search. A line that may have been re-keyed, and is older than a restore, is refused after any erase since its put, unless this cluster has re-keyed that name too.
A line without one is also refused if it is older than an erase, and names an ancestor that is unknown here.
Floor 3 refuses an expired line that has replaced a write, so no import succeeds that the cluster then forgets.

| Option | Why not |
|---|---|
| Refuse every such line that is older than the erase | It refuses all that the source wrote between two exports, if the owner had an erase meanwhile. |
| Count copies that are still live | It refused a line in an existing story, though no copy had gone. |
| Keep a second key of evidence, by `created_at` | Floor 3 cannot store it, and that is where the old copies came in. |
| Log an expired line with a deadline just ahead, to leave evidence at floor 3 | It would be live for an instant, and its verdict would be `saved`. |

**An owner with more than 32,768 keys of evidence** is too large for an entry. After an erase such lines are refused. Without one, [the leader searches](expired-copy-of-a-large-owner.md).

**No fix at floor 3 for an older file after an expired replacement.** Version 3 stores nothing for a line that has expired, and no version stores anything for one that it refuses. So a cluster that was offered the replacement
has the same bytes as one that never was, and there the older line must come in. `TestAtFloor3AnExpiredReplacementLeavesNoTrace` shows the same bytes as after another memory's expired line. To refuse both is to refuse a first move into an empty cluster at floor 3. A trace would have to be an entry that version 3 applies alike, and that has only two which leave one. An erase takes what was derived from the name, and fails other writers' `if_epoch`.
The other is a saved line. That was tried on a shard in process, with a deadline one microsecond after its entry. The older line then stayed out, but two things broke.
A read by a clock that was 1 s behind, as a next leader's may be, showed the expired value. And version 3's evidence cannot say that a line came too late, so a later export of a memory that its source had renewed was refused, at floor 4 too.
`TestAReplacedValueOfVersion2StaysOutAfterItsExpiredReplacementAtFloor3` and `TestAReplacedValueStaysOutAfterItsExpiredReplacementWasRefusedAtFloor3` showed it.

**Cost.** A batch with new names and no pedigrees reads the owner's evidence: up to 32,768 keys, or 256 if those show that there are far more. A touched line is also refused, rarely, because another record's copy has gone that was written within its span;
the model met that in none of its first 1,000 histories, and in at least one of 3,000. At floor 3, an import fails if a memory that was ever rewritten has expired since the export.

**Tests.** `import_rekeyed_test.go`, and `TestAtFloor3AnExpiredReplacementIsRefused`.
