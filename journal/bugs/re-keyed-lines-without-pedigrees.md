# A re-key at the source brought back erased copies that had no pedigree

**How it showed.** Import a file from a cluster at store floor 3, erase the copy, re-key the source, and import its next export. The memory was back.
So was what the source had made of it. It also happened if the source rose to floor 4 in between, since the first copy had left no evidence of a pedigree, or if a restore had lost that evidence.
And at floor 3, an older file brought in a value after its replacement had been skipped as expired.

**Cause.** Evidence is found by name or by pedigree, and such a line shares neither with its copy. Floor 3 stores nothing for an expired line.

**Fix.** A re-key keeps a record's times, and the evidence has those of each copy. Once an erase has followed an owner's first import, a line under a new name
is refused if a copy that has gone fits between its creation and its last write. A pedigree says whether its content was ever re-keyed, so other lines need no search. A line that may have been re-keyed, and is older than a restore, is refused after any erase since its put, unless this cluster has re-keyed that name too.
A line without one is also refused if it is older than an erase, and names an ancestor that is unknown here.
Floor 3 refuses an expired line that has replaced a write, so no import succeeds that the cluster then forgets.

| Option | Why not |
|---|---|
| Refuse every such line that is older than the erase | It refuses all that the source wrote between two exports, if the owner had an erase meanwhile. |
| Count copies that are still live | It refused a line in an existing story, though no copy had gone. |
| Keep a second key of evidence, by `created_at` | Floor 3 cannot store it, and that is where the old copies came in. |
| Log an expired line with a deadline just ahead, to leave evidence at floor 3 | It would be live for an instant, and its verdict would be `saved`. |

**Still open.** A copy that expired here, with no erase, is not looked for: each batch would read all of the owner's evidence. A line of version 2, or of a record that was made anew, does not show that it replaced another.

**Cost.** After such an erase, a batch with new names reads up to 32,768 keys of evidence. An owner who has more gets those lines refused. At floor 3, an import fails
if a memory that was ever rewritten has expired since the export.

**Tests.** `import_rekeyed_test.go`, and `TestAtFloor3AnExpiredReplacementIsRefused`.
