# What the long runs found

Short runs had passed everything. About 400,000 simulator seeds, hour-long drills and runs on separate
machines then raised these alarms. Each was replayed, or judged again from its kept history.

| Alarm | How rare | Cause | Fix |
|---|---|---|---|
| A later page misses a row | 2 seeds in 45,000 | The cursor named the next hit, and a migration brought rows above it into the list | The store: the cursor follows the last row shown |
| A planned restart fails a call | Once in an hour | A closed connection turned `expiry_required` into `outcome_unknown` | The session: no attempt at such a write can apply |
| A restarted node cannot listen | Once in half an hour | An outgoing connection took its port; that kernel's range began at 16384 | `lethe dev` picks lower ports |
| A live record is missing | 4 seeds in 45,000 | An unseen short-lived write was spent on the wrong version | The checker |
| One record twice | 1 seed in 66,000 | A slow put was placed in a later migration | The checker |
| A live record is missing | 2 of 6 drills, after 80 to 90 re-keys | It had been erased by a true past name, which the model called void | The checker |
| A replaced version is returned | 1 seed in 100,000 | An erase that raced a claim on its name was taken as sure | The checker |
| A record expires 1.07 s early | 1 seed in 100,000 | Clocks swung by 1 s after a slow sample | The store: see [the simulator](simulator.md) |
| A batch fails outside any fault | 2 seeds in 100,000 | It was repeated just after a commit had retired a name that it read | The store: a longer validity |

A seed makes about six migrations, so only the hour-long drills met the names that come back after dozens.

## The pace of a re-key

- A second re-key on one cluster ran at 633 rows a second per node, where the first had 1,434. The first guess was a
  busy owner's shard finishing last. In fact each row that a pass only looked at was charged as a row moved. At an
  eighth of that price the second run has 1,282.
- Halving the default pace to 1,000 did not bring read p99 reliably within 1.5 times the quiet one (1.74 and 1.31 on one
  machine, against 1.60, 2.04 and 1.59), and once fell to 433 rows a second. The default stays at 2,000.

## Measuring a node's loss

An open loop's longest wait was 11 s after a kill, though the elections took 1.3 s. The client could not get its
replies fast enough from two nodes, so that figure was its own backlog. A second, light client now measures the gap.

## Where moves, splits, purge and backups meet

They were built side by side. The simulator then got a node that stays dead and purges that wait for snapshots, the drill got
joins, drains, splits, backups and purges, and the node's loop was read for work that grows with the data.

| Alarm | How rare | Cause | Fix |
|---|---|---|---|
| A restore loses or revives a row | 3 seeds in 2,700 | An erase or a write raced the read that backups were held against | The simulator: one more read, once no write can land |
| A group stands still, and names no one | 2 seeds in 3,200 | After a power loss its voters wanted a log as good as that of a node that then died | The store: they say whom they wait for |
| A move never ends | 1 seed in 4,200 | The newcomer died before it acknowledged its snapshot, and the shard was idle | The store: the leader probes |
| A restore loses a row | 2 seeds in 50,000 | Only a renewal after the backup had kept it alive, under a policy that was then deleted | The simulator: it follows the operator's policies, under every name that the row has had |
| A confirmed purge leaves bytes | 1 seed | A repeat of the erase was stamped before it, by a clock that had gone back | The simulator: it goes by the log's order |

The next runs, of 100,000 seeds each, and the whole test suite on a loaded machine, found eight faults in the store.

| Alarm | How rare | Cause | Fix |
|---|---|---|---|
| An old disk passes for current, and Raft finds its log cut short | 1 seed in 100,000 | A copy shared the sync count with a later restart, which made one more entry durable and acknowledged it | Every start draws a new count |
| A call fails 5 s after the faults end | 1 seed in 100,000 | Resends to a dead node doubled the wait before a resend to the leader | Each node's own silence sets its wait |
| A receipt confirms a node that holds the row | 2 seeds in 100,000 | It had confirmed as a former replica, and was given the shard again. `purged` was never early. | The receipt waits for it anew |
| A node stops on a log cut short | 1 seed in 100,000 | A newcomer whose move was called off took a heartbeat from its earlier stint | Any replica without a vote drops those |
| An admin call is refused as too far ahead | 1 seed in 100,000 | A node with no vote and no map had no clock to compare with, trusted its own, and told a client | Only a sole voter trusts itself |
| The control group has no leader 6 s after the faults end | 1 seed in 100,000 | The one candidate that could win asked in an old term, and then backed off | It asks again at once |
| A shard never serves again | 1 seed in 100,000 | It had split, and both followers were empty. They wanted a snapshot, and the new leader offered one only after a commit. | Any leader offers it |
| A node of 256 MiB takes 318 to 451 | Every time, with 32 threads on a share of 8 cores | Reads of 1 MB looked slow, so they spread over the lanes for a slow disk | Large replies stay on their connection. Sending them to the lanes for bulky replies did not help; four lanes did, but would leave a disk idle. |

Reading found three costs that neither the simulator nor a small drill can show. The first two were measured once each, on
Pebble alone and a busy machine.

| Work on the loop | Before | After |
|---|---|---|
| Unpacking a snapshot of 400 MiB: each step scanned over the chunks that it had deleted | 18 s; 42 ms a step at worst, over 200 steps | 2.4 s |
| Deleting a million entries of the expiry index, in 30,000 buckets as a year's lifetime makes | 1.5 s in one turn | 33 ms with range deletions alone; the first 4,096 keys still go one by one |
| A try at a backup target that is down | Up to 10,000 notes read, twice a second for each shard | 16 notes |

Range deletions have a price: until the memtable is flushed, each further one made the next read take about 18 ms. And an unpaced
snapshot now unpacks faster than Pebble flushes, which held the loop for up to 170 ms in that measurement.

## A deleted replica, an unseen renewal and a growing heap

| Alarm | Seed, at `7ae9cf6` | Cause | Fix |
|---|---|---|---|
| A restore undoes an acknowledged erase | 3146617 | The erase waited for the backup target while its replica moved away. A deleted replica has no journal, as does one that takes a snapshot, and that was read as the end of backups, which frees those who wait. Store version 2 frees no one, and is not affected. | The store: without its state a replica confirms nothing, and sends the caller to the next leader |
| A deadline is later than any write allows | 3144380 | A renewing read by an owner's new name began before the rename was active, renewed twice, and timed out. The checker dropped it as a stranger's call that had seen nothing. | The checker: it counts as an unanswered read |
| A machine stops after 2,361 seeds of 2,500 | None | A `Session` held a `sync.Pool` by value. The runtime keeps a pool through one more collection, and with it the whole run. That was 8% of all that was allocated, and the next collection waits for eight times what is live. So the heap reached 14 GB in 750 seeds. | The pool is apart. A sweep has a memory limit, and names a seed that hangs or fills the heap. |

The first guess for the last was a seed that never ends, but each of the 2,500 ends. With the pool apart, samples of the live heap
stayed between 78 and 224 MB over 1,500 seeds.

A scratch copy then looked for more of each kind. With backups, drains, short logs, slow deletes at the target and a restore after every
erase, 9 of 300 seeds undid an erase before the fix, and none of 3,000 after it. With most re-keys renaming owners and four times the
renewals, 4,000 seeds passed, 1,500 of them among those 3,000.

## A write in doubt spent twice, a marker without its manifest, and a hash that nobody answered

| Alarm | Where | Cause | Fix |
|---|---|---|---|
| A write got `not_found` without a cause | Seed 3325933, at `a56212d` | A put in doubt had replaced the source and expired. The checker had already spent that put on an empty list during a rollback, which the later names explain without it. | The checker: names that need no loss come first. The old order had caught one kind of wrong history by chance, a read that goes back to earlier names. Nothing holds reads to that order yet. |
| After a power loss, Pebble cannot open its manifest | A test of the disk, once | Pebble creates a manifest and the marker that names it, and syncs the directory once for both. The marker alone may survive. | The store: it syncs the directory before a marker is made |
| A rebuilt replica of an idle shard never matches a state hash | A test on real processes, once | Its peers had sent theirs while it was away. It made its own from the log, which satisfied the leader. | The store: a late hash is answered |

That answer shifted every run, and the 120 seeds of `TestSlice` then had no read of a hidden record after its policy was loosened. Sets of 1,000 seeds had 614 to 1,246
such reads, before and after, so they seem to come from few seeds. The test now has 240 seeds, with 32 such reads. A scenario that forces the case would be surer.

## Store version 4

| Run | Commit | Found |
|---|---|---|
| Plain seeds from 8,400,000 | `7d9db2d` | [A child of a split rested too long](bugs/child-rested-after-overtaking-its-parent.md) |
| The drill with all faults, seed 30106 | `7d9db2d` | [A retired name got `conflict`](bugs/retired-put-put-an-erase-in-doubt.md) |
| The drill under the race detector, seed 30107 | `7d9db2d` | No race. At a load of over 150, 232 of 7,093 calls failed, the cited ones with `overloaded`, and so did three during a planned restart. That was not traced, and did not recur on six cores of its own. |
| The same | `3c1fd22` | [A false alarm](bugs/drill-lost-a-killed-workers-renewal.md) |

`go test ./...` ran six times on 20 cores that others kept busy, at a load of 120 to 160. Four runs failed.

| Test | Cause |
|---|---|
| `TestBatchReturnsWhatItErases` | Its reply lapsed, which the docs allow. A test without a scheduler now holds the bound. |
| `TestStalledClientsAreInNobodysWay` | [A slow read gave up at its first refusal](bugs/slow-read-refused-at-once.md) |
| `TestEveryRoute` | [An oversized value was left in doubt](bugs/oversized-value-left-in-doubt.md) |
| `TestEveryRoute`, again | A page of 6 MB got no answer in 10 s. Most likely each reply lapsed, so the test now reads again after an `unavailable` that took long enough for that. |
| `TestBatchesThatReadAndWrite/slow_reads` | Its scans took over a minute, and a repeat lost their results. The test now sends ever more, until all are sent or a batch has taken over 10 s. |
| `TestDocs`, the runbook | The status rightly showed an election. The test now waits for its end. |

## Later runs

These ran on one busy virtual machine (AMD EPYC).

| Command | Commit | Size | Result |
|---|---|---|---|
| `lethesim`, on 10,000 new plain seeds from 11,000,000 | `3049465` | 10 million calls | Three failed a limit of the simulator's own, which is corrected. |
| `lethesim`, on 10,000 new harsh seeds from 1,005,000,000 | `9b90516` | 6.7 million calls | Two failed. Both bugs are fixed. One was a refusal beside a flood. |
| `lethesim`, on 3,000 new harsh seeds from 1,006,000,000 | `1a71ce1` | 2 million calls | One had such a refusal. |
| `lethe drill --faults all --duration 20m --nodes 5` | `c8f4258` | 731,000 calls | Passed |

## On separate machines

Three nodes and a load machine ran the drill, while the faults were made from outside. They were virtual
machines (AMD EPYC, 4 vCPUs each) on a tunnelled network with round trips of about 2 ms. The binary was
built from commit `954c509` with `CGO_ENABLED=0`.

```sh
lethe drill --nodes A:7500,B:7500,C:7500 --gateway http://127.0.0.1:7400 --duration 6m --rate 2000 --seed 11
```

| Fault | Times | Confirmed by |
|---|---|---|
| Power loss on one node, once while it was cut off | 2 | The process was gone, and a file written without a sync was lost. The witness was then deleted, as by a reboot. |
| Power loss on all nodes; once the witnesses were kept | 3 | The same |
| One node cut off from its peers, from everyone, or all from each other, for 8 s | 3 | Connections timed out |
| One node unheard, or deaf, for 8 s | 2 | Connections timed out |
| All clocks set back by 0.45 s | 1 | The wall clock against the monotonic one |
| One clock set back by 30 s, forward by a day, or back by an hour across a power loss | 3 | The same |
| One node paused for 8 s | 1 | It did not answer |

All five promises held over 693,488 calls, of which 19 failed, all during faults. The longest that an owner went
unserved was 8.8 s; one fault left no majority for 8 s. [The journal](earlier-figures.md#losing-a-node) has the loss of one node at
high load.
