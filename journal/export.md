# An export that revives nothing and keeps its order

## Revival

A line was first an ordinary put with `if_epoch`, and with an `origin` that the gateway turned into `if_revision` in the
line's own cluster. That failed in six ways. An epoch is a bare counter: in another cluster it was too high, and let an erased
owner back in, or too low, and skipped everything. An owner's rename gave a name another owner's revisions. A restore shortened a
deadline and kept the revision. `expires_at` was the deadline that a policy had given. And the command line dropped expired
lines by the gateway's clock. All have one root: the judge was outside the shard, and had only counters to go by.

Now the shard judges each line as it applies it. A line of its own cluster is never saved anew, since its record is either
still there or has died. For a line from elsewhere the question is which erases cover it.

| Option | Why not |
|---|---|
| Every erase that covers its name | A user who was once erased could never be moved in again. |
| Those since the export | The source knows nothing of an erase here, so its next export revives the record. |
| Those since the record's last write | Safe, but it skips records that were never here. A file of version 2 has no time at all. |
| **Those since the export and, from the owner's first import on, since the last write** | Chosen. An erase before the first import cannot have met a copy. That also gives a rule for lines without times. |

The two clusters' clocks are not trusted to agree. A line from more than 2 s in the future is refused, and an erase covers lines
written up to 2 s after it. So an erase that follows an import always covers the imported line.

Imports below store version 3, and those that a restore lost, have left no evidence. A line that is older than the upgrade or the
restore is therefore held against every erase since its last write.

A deadline or a policy kills a record without evidence. A high-water mark for each owner would cover that, but would also skip
the rest of a file of which a part had been imported. So each name that an import saves keeps one small key, with no name in it.
Backups hold those keys. The target is not told of each, so a restore forgets the imports since its backup, with their records.

A policy may have hidden a record that the restore lost, and have been deleted since. Its line then came in again.

| Option | |
|---|---|
| Tell the target of each line | A note for every record, and imports would wait for the target. |
| Tell it of each owner who has an import | It misses a lost write of this cluster that is brought back from an export, without its `origin`. |
| **Keep each policy's term between the backup and the restore** | Chosen. The eras at the target have it already. As with erases, a line that was never here can be kept out, if it is older than the restore. |

A line with neither `origin` nor `updated_at` stays a new write. Treating it as old would have barred an erased owner from
every hand-written file for ever.

## The way back

A record went from A to B, was erased in A, and came back with B's export. To A the line was from elsewhere, for an owner
who had had no import, so only an erase since B's export counted.

| Option | |
|---|---|
| Note each export in A | An export is a read, and any read with embeddings can be made into one. |
| Let B export A's `origin` in place of its own | B would no longer know its own lines. It misses what B has rewritten or derived. |
| Say only that the owner has had imports | A third cluster would count its erases of another owner of that name. |
| **B hands on the first origin of each unchanged copy, and the clusters that the owner has had lines from** | Chosen. A treats the first like its own line, which covers deadlines and policies too. If it is among the second, every erase since the line's write counts. |

A cluster that is not known, as for a line of version 2, counts as any, and so do more than 15. What B writes after the erase is a new write.

## Bounded work

Evidence lies by epoch, so finding a scope means reading all of it. An index that every erase maintains would have cost
all erases a write, and needed a pass over old directories and restores. Instead an import builds its owner's index, 4,096 erases
to an entry, and is told to try again until that is done: 25 entries for 100,000 erases, once.

When a rename has given the owner's name to another, the earlier holder's evidence may lie in another shard. Sending the lines
there too would have put names into a log that the owner's purge does not wait for. So the client reads just three numbers from that
place, its last erase, import and revision, and the shard refuses lines that come without them. That is coarse: any erase of
the earlier holder counts.

The first rule for a line of this cluster without times was that it never matches a record of a renamed owner, whose revisions may
be another's. The simulator showed that this gave the wrong verdict for every renamed owner. Now it matches if the earlier holder never
reached its revision.

## Times

An imported row keeps its `updated_at`, so a policy does not count anew and a renewal gives the lifetime that it gave before. The
barrier took that time for when the row got its name, so an erase that was still being swept would have hidden the new row. It
is stored as if it had just been moved.

## Order

A list runs newest first, and an import must go oldest first. Reversing in memory fails for an owner with a million
rows, and would hold content far beyond its validity. So the export walks down keeping only cursors, and reads each
page again on the way up. A record that is rewritten meanwhile moves to the head of the list, which is read last, and
the same loop goes down from there until it meets what it has written. Owners above one page are read twice.

Single runs on a shared 32-core machine at a load average near 70, three nodes, 300,000 records of 400 bytes: import
6.9 s, export 16 s. Three quarters of the export's time is the command's own CPU; it handles one owner at a time, so
that its output is in a repeatable order.
