# What applying an entry costs, and where it waits

Two problems. A put cost each replica far more than the 15 µs that was asked. And overwrites, erases, sweeps and migrations read rows
on the node's loop, so one cold owner held up every shard's writes and heartbeats.

All figures are single runs on a shared machine whose load average was 45 to 210 on 32 cores, with three nodes on three cores.
The same build varied from 56 to 72 µs a put. They show where the time goes, and cannot show a gain of less than a third.

## Waiting for the disk

| Option | Verdict |
|---|---|
| Warm the caches when an entry is appended | Not built. A follower that is fed in bulk gets an entry and its commit together, so there is no time. What a sweep reads depends on the entry before it. Each kind of entry would need its own list of reads. |
| Evaluate off the loop, throw the result away, and apply on the loop | It doubles the CPU of every sweep. Kept only for the 16 writes behind a write that waits, so that one shard has several reads at the disk. |
| **Evaluate from memory; if that misses, evaluate off the loop and commit that result** (`d7f1acd`) | Chosen. `Apply` is its own list of reads, and an entry that hits is evaluated once. A shard's state cannot change while its next entry waits. |
| Have the leader also rehearse a sweep before it logs it, so that its shard's writes do not wait for cold rows (`ec787f5`) | Removed. It ran a Draft beside its own shard's commits, which a Draft forbids, and showed no gain. It doubled the leader's CPU for slow batches, and in the one pair that ran, puts took 6.9 ms at the median and 282 ms at p99 with it, and 5.0 and 58 ms without. |

Writes wait in the same way once the tails are at one and a half times their budget. The loop itself waits only at twice the budget, or after a second.

An entry that waits broke two assumptions:

- Raft was told of applied entries only for a whole message. The simulator found a log trimmed past what Raft took for applied, and a move that never ended.
  Raft now hears of each part.
- A leader had applied whatever it announced as committed. Otherwise followers could apply a split, and elect a leader for the child, while the old one
  still served those owners. It now announces only what it has applied.

The loop can still wait for the disk in these cases:

- A request id, or a name of store version 2, that the filter cannot rule out.
- A leader's look at the expiry calendar, its trial of a request below store floor 3, and the entries of splits and backups.
- Any commit or snapshot while Pebble stalls writes. Writes now wait off the loop when a stall is near, and a small node's memtable is up to a quarter of its
  block cache. Loading 120,000 embeddings into nodes limited to 192 MiB stalled them 16 and 9 times before, 8 and 9 times with the first change, and never with both.

## Rows that expire through the index

Rows with embeddings expired at 16,700 a second, for 9 or 15 s, beside 300 turns a second on nodes limited to 192 MiB. Times are in ms, quiet and then meanwhile.

| Build | List p99 | Put p50 | Put p99 |
|---|---|---|---|
| Sweeps on the loop | 17 to 21 | 4.7 to 19 | 49 to 118 |
| Off the loop | 3.4 to 14 | 1.7 to 6.0 | 7.7 to 33 |
| Off the loop, with rows in segments, and no rehearsal | 4.7 to 13 | 1.7 to 5.0 | 7.6 to 58 |
| The same with it | 3.9 to 12 | 2.1 to 6.9 | 10 to 282 |

The machine was busiest in the first run. None is within 1.5 times quiet. Before segments, two fifths of a node's CPU went to compaction meanwhile, a seventh to evaluating
sweeps, and a twentieth to merging the deletes into tails. Such rows would have to lapse as plain ones do, with what lies apart from them dropped at a fold.

With a rollout, a re-key of 1,200 rows a second and 100 erases a second, turns per CPU-second were 96% of quiet, at 1,500 turns a second. Read p99 was 32 ms quiet and 37 ms meanwhile.
Two thirds of an erase was its seek for derived rows, so the erase state now says when an owner has never had any (`14e1603`).

## The CPU of a put

| Change | What it showed |
|---|---|
| Keep the commit log's files while the log of tails needs them (`847594a`) | That log had sent 18 to 52 MB into Pebble every 5 s, as much as the pages did. It then sent none. |
| Filter request ids by a 256th of their window, not by owner (`b0861b3`) | A cold owner's put need not look in Pebble. Not measured apart. |
| Leave the root unread when the tail has all revisions since the leader's look (`ccdffd1`) | The first form also spared queries of all rows. Those then never cached the root, and every later look left the loop. |
| Huge pages for the heap | 64 and 66 µs, against 64 and 72. Not kept. |
| The latest not-after time for each of many buckets of ids, kept in memory | Not built. Replicas would differ if a client sent one id with two times. |

The 15 µs were missed. The last run of `churn`, at 8,000 puts a second, took 83 µs on each replica, and the first, at 12,000, took 60. A profile of the last is flat:

| Part | Share of the node's CPU |
|---|---|
| Evaluating the entry | 16% |
| Committing it and answering | 11% |
| The leader's look | 6% |
| Write-back | 10% |
| Pebble's memtable, flushes and compactions, now mostly request ids and erase states | 9% |
| Sockets | 11% |
| Raft, the commit log, admitting calls, the collector and the rest | 37% |

Allocation is 11% of it, in no place more than 1.2%. One commit for a whole pass of entries, and a form of remembered ids that Pebble need not sort, were not built.
