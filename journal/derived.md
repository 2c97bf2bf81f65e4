# Derived memories: the whole lineage in the row

**Problem.** An erase must hide all that was derived from what it covers, transitively, in one small entry. The source may
by then have expired, been overwritten or been renamed several times. The options were argued, and only the chosen ones built.

## Where the lineage lives

| Option | Why not |
|---|---|
| Each row names its direct sources, and the barrier walks up | A read would cost a lookup for each ancestor, and an expired middle generation breaks the chain. |
| The same, with a stub left in place of each dead source | Stubs need reference counts, and every migration, backup and purge would have to move them. |
| The erase walks down and deletes | Unbounded work in one entry. |
| The row holds the closure, as hashes | A namespace erase after a later re-key cannot be matched against a hash. |
| The row holds the closure, as names from before any re-key | Chosen. The barrier needs the row and the erase state, and nothing is rewritten in a migration. The price is a bound on ancestors, and that their names stay with the row. |

The first plan had no index: a key erase would leave a note, and the sweeper would scan the owner's derived rows. That
makes each of 10,000 erases a scan of the owner. With an index by ancestor most erases finish in their own entry, and an
erase without descendants is one seek. A put pays one key for each ancestor.

Erases first doubled their own sweeps as namespace erases do. At about 15 µs a row, a batch of 1,000 erases with 64
descendants each would have held the node's loop for a second, so one entry now deletes at most 1,024.

## A migration can take an expired source's name

A migration's check sees only rows, so it would give the name of an expired source to another record. An erase of that
name would then either miss the old descendants or take those of a stranger. Both are wrong, so it is a collision.

## A restore could revive a derived record

The backup holds a summary without sources. It is put again with a source, and goes when that is erased. The evidence
names only the source, so the old version would come back.

| Option | Why not |
|---|---|
| Accept it: the old version holds nothing of the source | The record was erased, and a restore revives nothing. |
| Note each descendant before the erase is confirmed | The erase would wait for its sweep. |
| Note the new ancestors at the put | Their hashes cannot be matched after a re-key, and names may not go into notes. |
| Note only that the record gained ancestors, and whether each erase took any derived record | Chosen. The outdated version is left out if the one is followed by the other. It may drop an outdated version needlessly, also when the erase came in a cluster that was itself restored. The put does not wait for the target. |

## What version 1 lacked

Three things were added to version 1 first, once there was a version 2 to hold it against.

- It would have called a newer client's request malformed. Now that is `needs_floor`, confirmed like a read, because a
  paused former leader could otherwise give it after the floor had risen.
- It read any non-zero byte as true, so a new flag bit would have been misread and not refused.
- An evicted node could vote until its log reached the fence. Mail now carries the sender's version.

The simulator then found that a shard which was still being founded answered `needs_floor` in a cluster at floor 2. The
drill found that a refusal often overtook the session's attempt at a second replica, and so became `outcome_unknown`. The
session now waits for that attempt. After a lost reply the doubt is real, since no shard can remember the id of a request
that it may not log.

## The rules at store version 7

The row holds its ancestors, by the names that they had before any re-key. An erase is the same small entry as ever. It
deletes the first descendants itself, found through an index of ancestors and their namespaces, and leaves a note in the owner's erase state for the
rest. The barrier holds each derived row against those notes until the sweeper is done. The code is in
`internal/store/shard/derive.go` and `internal/store/barrier/{lineage,cascade,descendants}.go`.
