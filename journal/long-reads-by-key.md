# Walks by key and listings of revisions cost their size

**Problem.** Rows lie by revision, and no stored index may hold keys in order, since it would hold names. So each page by key scanned its namespace:
a thread of 100,000 records took 15 times as long to walk as one of 25,000. A conversation's history reads a range of keys for each checkpoint, and so had the same square.
A listing of revisions must be valid at one moment. Four callers on a million records each lapsed, scanned again, and made the others lapse, for a minute.

**Roofline.** A walk reads each row once, and sorts it once. A repeated listing needs only the writes since the last.

**Decision.** Both use the shelf on which a leader keeps its search indexes.

- A page that has passed over 256 rows asks for its namespace's *sorted keys*: the revisions in the order of their names, 8 bytes each. It finds its place by bisection, and takes every row through the barrier.
  Under the same names a row joins a selection only by a write, so only rows above the last sort need a scan. After 128 revisions those are merged in. All is sorted anew when the lookups of dead rows have cost as much as a scan.
- A listing of over 2,048 revisions reads the catalog that listings of namespaces already keep. It judges no row, so the catalog gives the reply's first deadline. That was missed at first.

| Servers' processor time, on three busy cores | Before, from the report of the bug | After |
|---|---|---|
| Walk by `"key"`, 25,000 and 100,000 records | 0.51 and 7.7 s | 0.22 and 1.01 s |
| By `"-key"` | 0.20 and 2.9 s | 0.11 and 0.56 s |
| By last write, for comparison | 0.06 and 0.18 s | 0.10 and 0.27 s |
| History of 500 and 2,000 turns | 2.2 and 15.4 s | 1.5 and 6.8 s |
| 32 listings at once of 400,000 records | All fail after 60 s | All are served in 0.1 s, after a first of 0.2 s |

The two columns are from different machines, so compare their growth. The tests count rows: a walk of 6,000 records in pages of 100 took 189,000 to 366,000, and takes 34,000 to 41,000.

| Option, by reasoning | Why not |
|---|---|
| Bisect the revisions, where keys rise with them | One rewrite, or a prune, ends that order. It does nothing for other namespaces. |
| Keep the names in memory too | Five times the bytes, and traces of erased names until the next purge |
| Ask the shelf at every page | The latest of a thread costs three rows without it. Each thread would take a place there, and push search indexes out. |
| Let a lapsed listing carry its runs in a cursor | Each caller's first scan would still crowd the others. |

**Limits.** Without room on the shelf both scan as before. An erase makes the catalog's next reader look at all rows once, so steady erases beside a million records still make listings slow.
The simulator's namespaces are short, so two of its nodes in three sort keys for every list by key. It lists no revisions. A model test on the real store holds both against scans, through re-keys, rollbacks, expiry, older snapshots and reads that are cut short.
