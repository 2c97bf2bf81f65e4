# Purge: whole passes, and a ledger in the shard

**Problem.** Erased bytes lie in tables, the commit log, Raft logs and staged snapshots, on nodes that may be down or no
longer hold the shard. A receipt must say when each has let go of them. The options were argued, and only the chosen ones built.

## What a pass rewrites

| Option | Why not |
|---|---|
| Compact each erased owner's range | Expiry and overwrites touch nearly every owner within a period, and each range drags whole tables along. |
| One `Compact` of everything | It cannot be paced, and level 0 spans the whole key space, so slices of it are not small either. |
| Sink each older table, one at a time, until none is above the last level | Chosen. The end is a condition that is checked, not a belief about what Pebble picked. Untouched tables of the last level are not rewritten. |
| Encrypt each owner's rows under a key, and drop the key | Covers only owner erases, and the keys would need this same purge. |

## Who keeps the confirmations

| Option | Why not |
|---|---|
| One time for the whole cluster | One node that is down blocks every receipt. |
| One time for each node, in the control group | Wrong after a move: a node's pass says nothing of a shard that it is given later, from a leader that has not swept. |
| A ledger in each shard's state | Chosen. Roster changes are in the same log, splits copy it, and the control group carries nothing. |

A node's claim is kept only in memory. One on disk could come back with an old copy of that disk.

## What the tests found

- Reading a live directory can miss bytes on their way from a log to a table, which would pass for a purge. The search
  repeats until no file has come or gone.
- A delayed repeat of a put can be logged after the erase. Leaving it out would need a lookup before every proposal, and
  a refused write has the same content anyway, so it is a stated limit.
- The simulator must tell such a repeat from an entry that a purge missed. Its stamp does not always say, since a new leader's clock may be
  behind, and the erase is not in a log that began with a snapshot (seed 2008123). So an entry also counts as later if its first sender had
  applied the erase and not yet the entry. Trimming further would only have narrowed the gap: a retry can come after any pass.
- The simulator found two logs that nobody was waiting for. A write that was proposed just behind a split stayed in the
  parent's log, so a leader now holds back such writes. And a node that had confirmed, and then lost its disk, was refilled from the log of
  a peer that had not purged yet; so each confirmation now trims every replica's log that far.

## A node that had nothing, and was then filled

A former replica is cleared for good when it says that the shard was absent at a pass which began 3 s after it left. In the simulator a learner's empty replica
counted as absent. It got its snapshot just after that pass, and was dropped by the next entry. That entry had no time of its own, and the shard had logged
nothing for 5 s, so the node seemed to have left before the pass. The receipt showed it as confirmed while it held the rows.

| Option | Verdict |
|---|---|
| Stamp the steps of a move | Done, since it also guards against an answer that was long on its way, and against nodes of store version 2. Alone it trusts that no snapshot is 3 s late. |
| Let any empty replica deny every absence | One stuck move would hold up the receipts of other shards. |
| Deny it if the shard, or one that it split from, had an empty or new replica since the pass began | Done. |
| Deny it until the node's map has the move that the leader's roster has reached | Done, from store floor 3, since older nodes cannot read the longer question. Otherwise a late map and a deposed leader could still fill a node that was cleared. |

## The rules at store version 7

| Step | Where | When |
|---|---|---|
| Sweeps delete dead rows, with all that belongs to them, and log the time at which none is left. | Each shard's log | At once, and at least 16 times a period |
| A pass notes that time for each replica, and trims its Raft log to there. It trims the control group's log too. | Each node | Every third to half of the period, and sooner if its disk is full |
| The node writes all tails back, packs anew the owners that have dead rows, and wipes each dead value, or empties and removes its segment. | Each node | It is paced, and late after a sixteenth of the period. |
| The store empties its commit log, pushes every older table down to the last level, and waits until the old files are unlinked. | Each node | Likewise, with another sixteenth |
| The leader asks each node that has held the shard, and logs the answers. | Each shard's log | While an erase is unconfirmed |

A former replica confirms once it has heard of the move that took the shard away, and a pass has begun since it deleted its replica.

A snapshot carries no dead row, and a replica takes only one that is ahead of it. A pass that begins while one arrives confirms nothing for its shard.

One pass serves all erases since the last. Keys are hashes, so the manifest has no names. Search's indexes are only in memory, and a pass drops them.
The code is in `internal/store/purge`, `internal/node/upkeep/purge.go`, `internal/store/packed` and `internal/io/disk/purge.go`.

A node tells its stores apart by `disk.json` in its directory. No receipt waits for a store that `lethe node discard` has deleted, for the original of a copied directory, or, with `--peers`, for a disk that last ran below floor 6.

- A leader's pass also waits until the receiver of an earlier snapshot has the entries that it would trim, and so do that shard's confirmations. The shard's other nodes wait for a sixteenth of the period at most. If the leader changes after that, the copy begins anew.
