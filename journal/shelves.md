# Pages stand on shelves, by namespace

**Problem.** Pages went by revision, and hold about 30 rows. So where one row in 24 moves, and those lie between the others, [a re-key rewrote every page](narrow-rekeys.md) of a large owner, and so did its rollback.

**Roofline.** A pass must read each owner's head, and read and write the rows that move.

## Options

A profile of the worst shape had 9.3 s in write-back, and 2.5 s in just reading those pages for the check, the move and the restore. The same rows alone took 1.3 s in all. That decided it, since only one option ends the reading.

| Option | Verdict |
|---|---|
| Move rows only after the commit's decision | The check would read every page, and the commit rewrite it. Most re-keys are committed. It also changes every state of a migration, and what P5 proves. Not built. |
| A patch beside each page | Each pass still reads every page, and a purge must fold the patches in. Not built. |
| Bands of revisions, each cut into a page for each namespace | A rare namespace gets small pages, and a band must split as a whole. Not built. |
| A root and a head for each namespace | A turn lists six, and would read six heads. Not built. |
| **A table of pages for each namespace, in the one head** | Chosen. It lies below the barrier, so nothing that is logged, proven or answered changes. |

Two shelves overlap in their revisions, and a delete or a search knows only a revision. So each page has a list of its own in the head: about a byte a row, or three for a page without gaps.
With that, one index serves all shelves, unchanged. A list needs no index at all on a shelf that lies within its namespace, and a name whose namespace has no shelf is known to be absent.

Which shelf a row goes to is only a matter of speed. A query relies on one rule: all rows of a shelf lie under its namespace. That name is a part of a live row's, and goes with the last of them.

Pages from before floor 7 are not converted, which would rewrite the store for the sake of a re-key that may never come. A fold that changes 8 of their rows deals those pages out. So the first move costs what it did, and its rollback and later re-keys do not.
