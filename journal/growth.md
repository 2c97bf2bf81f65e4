# Work that grew faster than its job

**Problem.** Several jobs did work in proportion to something else that their owner or shard had. The figures are from three nodes and a load
process on six cores of a virtual machine (AMD EPYC), one run each. Other work kept it busy, so CPU time is the surer figure. "Before" is `7ae9cf6`.
"Keys" is `c304322`, with the fixes on the old layout, and "packed" is `ccb6cb7` or just before, with [rows stored by owner](../docs/internals/storage.md).

| Case | Before | Keys | Packed |
|---|---|---|---|
| Erase 500 of 2,000 namespaces, with 20,000 derived facts, until swept | 122 s, 133 CPU-s | 1.8 s, 1.2 CPU-s | 1.5 s, 1.0 CPU-s |
| Roll back 50,000 rows after 100,000 erases | 92 s, 156 CPU-s | 6.2 s, 12 CPU-s | 12 s, 14 CPU-s |
| Other owners' write p99 during that | 937 ms, and some refused | 31 ms | 109 ms |
| The first list of 500,000 rows that were just erased | 9.0 s | 11 ms at worst | 11 ms at worst |
| The slowest list while they are swept | 1.4 s | 45 ms | 21 ms |
| List 1,000 owners after 70,000 more have expired; before they had | 304 to 688 ms; 7 ms | | 35 to 38 ms; 8 ms |
| A search of 400 rows after 100 re-keys and 50 policies; before any | 1.5 ms; 0.7 ms | | 1.5 ms; 0.9 ms |
| A filtered list of a million rows, with a hit rewritten each second | 1.5 s | 1.5 s | 1.4 s |
| Walk 100,000 rewritten rows, 100 to a page | 20 s, 18 CPU-s | | 1.1 s, 0.8 CPU-s |
| A search of a million rows, with a hit rewritten 20 times a second | `unavailable` after 60 s | | 0.7 s |
| A put that may be resent, after 100,000 erases in a minute | 301 ms, on the loop | 0.6 ms | 2.2 ms |

The policy and the filtered list had been cured already. The last two rows were not known, and showed while the others were measured.
The tests in `internal/store/shard/growth_test.go` count keys, rows or allocations at two sizes.

## A rollback's evidence

Each batch gathered all of its owner's evidence since the migration began into a map.

| Option | Why not, or why |
|---|---|
| Keep the map in memory from batch to batch | A restart or a snapshot must read it all again, in one entry. |
| Go through the erases, and look up the rows of each | Evidence holds only hashes, and a namespace's hash leads to no row. |
| Have every erase index itself by scope | The proof would trust a second write of the erase, and version 2's erases have none. |
| Have the audit index the evidence by scope | A lost key would read as "never erased". Evidence shows its own gaps, so this is a weaker proof. |
| **The same, with each key naming the one before it** | Chosen. Absence is then shown by two neighbours, as DNSSEC does it. A lookup is one seek. |

An owner with up to 8 erases still has them read directly, so the audit of an ordinary owner writes nothing. An owner that erased faster than the
audit went would hold the rollback up for ever, so each erase during a rollback files two. The keys are never deleted: there is at most one for
each piece of evidence, which stays too, and deleting them would need a further stage with its own cursor.

After 100 re-keys one row's proof took 300 µs, because it asks about every name that the row has had. Those questions now count against the batch.

## Erases of namespaces with descendants

Derived rows were indexed by ancestor, and in one list of them all. An erase of a namespace went through that list.

| Option | Why not, or why |
|---|---|
| One pass for all waiting erases | It cures a burst, but each lone erase of ten rows still reads 20,000. |
| **List a row under each namespace above an ancestor** | Chosen. It costs a put one key for each such namespace. |

The lists go by the names from before any re-key, so an erase takes its namespace back through the migrations, and looks in each list that it may
have come from. After a re-key that made labels out of keys, that is the list of the whole former namespace. Rows that version 2 wrote are in no such
list. The first erase that meets one files it, which spared a pass over every shard.

## Lists of what has gone

A scan stops at the revision of a pending erase that covers its whole namespace. That holds only while the names stay as they were at the erase,
since a re-key can bring older rows in.

Rows that a policy hides have no such bound, and rely on the remembered [runs of dead rows](long-reads.md). An owner had one run, which only a longer one
replaced, even if it was of another namespace or an order had voided it. And none was kept for a namespace while any migration was open. It now has one for each of
four namespaces, unless the open migration moves rows into that namespace or out of it. Of 500,000 such rows, the first list takes 169 ms, and later ones 1 to 2 ms.

| Option for listing owners | Why not, or why |
|---|---|
| A key for each owner that has rows | Rows lapse without an entry, so nothing would delete it. |
| A deadline in the erase state | Still one look at each owner that ever was. |
| **Go by the tails and the recent values** | Chosen. They go with an owner's last row. Until that write-back, a lapsed owner costs about 0.4 µs. |

## A walk's last pages

The rewritten records come in the order of their first revisions, which no index has.

| Option | Why not, or why |
|---|---|
| An index by first revision | Every overwrite would pay for what few walks need. |
| Show them by revision, in rounds | A record could come three times. |
| Carry the next 1,000 in the cursor | Cursors of 4 KB, and no gain for pages of 1,000. |
| **Keep the sorted order on the leader** | Chosen. It holds revisions only, shares the sketches' memory, and any page can rebuild it. |

## Slow searches

A search that takes over 250 ms names its results, and they are fetched afterwards. If one was rewritten meanwhile, it scanned again and met the same writer.

| Option | Why not, or why |
|---|---|
| Hand on the old revision if the owner's epoch is unchanged | The first reply would have to hold content, and an owner that also erases would still never be answered. |
| Keep spare results | The scan does not know that it will be slow, and more results slow every search by embedding. |
| **Rank again among the results and the writes since** | Chosen, as for lists. The cursor carries the first scan's statistics and its worst score. If the new worst is lower, it scans again. |

## What still grows

- Below store floor 3, entries apply as version 2 applied them, so rollbacks, erases of namespaces and resent puts cost what they did.
- Deleting one row of a huge owner rewrites its page, and every 64 such pages the owner's head, which grows with the owner. Erasing 300 namespaces of 100
  scattered rows, of an owner with a million, took 10 CPU-s packed against 4.8 with keys. Loading that owner took 113 to 123 CPU-s against 64.
- Each order compiles the shard's names and policies again: 1.7 ms after 100 re-keys with 50 policies, and up to 7 ms when a migration activates.
- A listing of namespaces reads every row under its prefix, off the loop: 0.5 s for a million.
