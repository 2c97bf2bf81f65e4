# Moving a row once

At store version 4 a re-key wrote 12 KB for a row of 400 bytes, over three replicas. Each replica logged the moved row into its tail,
put a copy into Pebble as its quarantine, added a key to the expiry index, wrote the row back, and later deleted both keys.
The segments that this left half empty were copied too, though their other rows were about to move.

## Options

| Option | Written for a row, over three replicas | Why, or why not |
|---|---|---|
| Keep an owner's old pages as its quarantine | 1.6 KB, by estimate | Erases, overwrites, expiry, purges and snapshots would each need a way into a second set of pages. |
| Keep no copy, and log the moved row as before | Over 3 KB, by estimate | The log doubles it. |
| Log only how far an owner has moved, and translate rows until write-back has rewritten them | 1.6 KB, by estimate | Pages and their index are by the hash of a name. So the store below the barrier would have to know mappings, in every read, snapshot and hash, and for more than one migration at a time. A rollback must read each row in its entry anyway. |
| Never rewrite, unless an owner is due anyway | Nearly nothing | The same, and every read of a quiet owner pays for ever. |
| **Keep no copy; put the row into the tail, but log a patch** | 1.8 to 2.2 KB, measured | Chosen. Only a start knows of patches. Reads, snapshots, hashes and purges see ordinary rows. |

**The copy said nothing.** `Twin` and `Value` fail unless a name and a value map there and back byte for byte, and the check and every write
refuse what fails. So there is no row for which a real copy would be needed. The proof never rested on the copy either: a rollback starts from the rows in use,
and holds each against the evidence. The drill now plants the erased row itself, which the barrier cannot tell from a live one.

**Counting what has lapsed.** Moved rows had expiry keys only so that sweeps would delete their copies, and count them. Now they lapse unseen.
A shard's counts cannot be subtracted, since a split leaves them with the parent. So the erase state counts an owner's moved rows,
and what is left of that count after its restore has expired.

## What each step gained

`compare --shape concurrent --case change` has 1,000 turns a second, 100 erases a second and 2,000 rows a second for each node. Three nodes
shared three cores of a busy virtual machine. Each figure is one run of 6 to 10 s, and quiet runs differed by up to a third, so only large steps show.

| Build | Turns per CPU-second, of quiet | Read p99 in ms, quiet and busy |
|---|---|---|
| Before (`793d8a3a`) | 64% | 4.2, 12.0 |
| No copy, and patches | 54%; 54% | 3.0, 8.6; 2.2, 4.8 |
| Leaders stay gathered; batches of 600 rows; the smaller things below | 70% | 1.5, 2.8 |
| No copies for the cache on the loop; batches wait for no round | 81%; 76% | 2.1, 2.1; 3.8, 5.6 |

I had expected the second row to bring most of the gain, and it brought none. Profiles of all three nodes showed why, in CPU-seconds over 8 s:

| Quiet | With erases | With moves too | Re-key open, but paused |
|---|---|---|---|
| 4.8 | 6.7 | 11.6 | 8.0 |

The work of the move had pushed the node that [hosts the leaders](rounds.md#gathering) over its limit, and spread leaders cost more than the move did.
That limit stands for the loop, and a re-key works beside it, so it now has a core of its own there. Translating names and values for readers was about 1%, and was left alone.
Erases alone cost 8 to 20% in three runs, mostly since each ends a round. They could wait for one, but a loop of erases would feel that.

Not measured apart: a batch leaves the cache alone, and outdates only the [effects](logged-effects.md) of the owners that it opens. An effect can hold a row
that lies under its other name. An erase that patterns prove takes no snapshot.

## Bytes

The same cluster moved and restored about 500,000 rows at the highest pace. These are the nodes' `write_bytes`, less the turns' own, up to 6 s after the end.

| Build | Move | Rollback |
|---|---|---|
| An owner is written back at 512 KiB | 3,628 | 3,508 |
| At 4 MiB while it is being rewritten | 2,772; 2,214 | 2,329; 1,838 |

A few owners hold most of those rows, and each fold of such an owner also writes its head and much of its index. `BenchmarkRekey` gives what one replica appends for a row:

| Rows to an owner | 100 | 5,000 | 100,000 |
|---|---|---|---|
| At 512 KiB | 448 | 503 | 800 |
| At 4 MiB | 448 | 465 | 584 |

Three copies of a stored row are 1.5 KB, so that is the least for any design that rewrites rows.

## What failed

- **Batches that wait for a round** (`63326f6e`). That saves a slow re-key ten syncs a second, but a leader has only one batch under way.
  Without it the highest pace was 6,300 rows a second for each node, and with it 5,700, which is within the noise.
- **A new kind of change in the log of tails.** Version 4 replays that log before it reads the floor. On an upgraded directory it then advised to discard the store,
  which the upgrade drill caught. A patch now looks to it like a delete of no row.

The model test's new step also found an older fault. An owner that was due for write-back stayed so while a snapshot replaced its range, and the job then deleted the root that had arrived.

## What a row costs

A rollback in which every owner had erases ran at half a move's rate. Each row asked the evidence about ten scopes, and two of those were seeks in the store.
A batch is charged for its questions, so they also cost pace: a row that had never moved counted as half a row, where a look counts as an eighth.

| Change | Measured by | Before | After |
|---|---|---|---|
| A namespace's rows share all of the proof but their keys, and up to 512 filed erases are read in one scan | `BenchmarkMigration`, with 2 and 20 erases an owner: CPU in the proof, for a row | 5.1 µs | 0.55 µs |
| A pass asks the disk for the next owners' heads, and for an owner's first 8 pages | `BenchmarkColdPass`, 50 rows an owner: rows a second | 168,000; 156,000 | 724,000; 764,000 |
| | 500 rows an owner | 249,000; 217,000 | 348,000; 395,000 |
| Both | Rows restored a second per node at the highest pace, from the order on | 3,055; 2,216 | 4,405; 4,319 |
| | Read p99 meanwhile, in ms; about 2.6 when calm | 6.4; 3.3 | 5.9; 3.6 |

The last two rows are of the cluster above with 600 owners, each with one erase, over 6 s. The aim of 5,000 is still missed. Reading ahead costs a pass over cached owners of 100 rows about 2%.
Rows share nothing once any re-key has looked at keys, and derived rows never do. To skip evidence that is older than a row gains nothing: a dossier begins with its migration, and nearly all rows are older.

**A move got no cheaper.** It costs a replica about 3.7 µs a row in `BenchmarkMigration`: a quarter is write-back, and no other part is over a tenth.
I had taken that for the cause of the lost turns, but it is a small part. In a run that kept 82% of the quiet turns per CPU-second, the nodes' added CPU went to:

| Reads, which take twice as long | Batches of the move | Write-back | Applying puts and erases | Syncs, mail and the rest |
|---|---|---|---|---|
| 27% | 18% | 11% | 14% | 30% |

The reads' share is spread thin: a get looks under two names, and a list encodes each moved row anew.

The check costs 0.6 µs for a cached row, or 1.2 if keys change. So where it does 32,000 a second, it waits, for the disk or for its pace. Reading ahead has not been measured on many machines.
