# What a commit costs, and who pays

**Problem.** At Lanternway's peak a put woke 54 threads on the three nodes, and an idle node used over 1% of a core. A busy node's loop slept 2 ms
after every burst, on each hop of a put, so the median put took 10 ms. The work itself is small: a wake-up costs more than applying an entry.

The figures are CPU of the three nodes together, on three cores of a 32-vCPU virtual machine, from `lethe bench --lists 0 --gets 0 --owners 300`.
The machine had a load of about 22 from other work, which makes every figure half again as large or more, and its tails meaningless.
Thread switches do not depend on that. The runs alternated. The later build also has the event loop that answers callers.

| | `790021d` | With all that was kept |
|---|---|---|
| 333 puts a second: µs a put | 2,065, 2,326, 2,203 | 1,369, 1,406, 1,197 |
| Thread switches a put | 50, 52, 54 | 14, 14, 14 |
| Median put, ms | 1.6, 1.9, 2.1 | 1.8, 1.6, 1.5 |
| 4,000 puts a second: µs a put | 322, 332, 320 | 266, 296, 249 |
| Median put, ms | 11.5, 10.6, 10.7 | 5.5, 5.7, 5.4 |
| Idle: thread switches a second, for each node (single runs) | 271, 299 | 49 |

A lone put is now eight events: its arrival, the end of a sync on each node, two appends and two acknowledgements. That is four mails and three syncs.

One run of `compare --shape light --case turn,puts --owners 100` there, which also has the gains of reads, **misses both goals**:

| | `790021d` | `d454d61` | Valkey | Goal |
|---|---|---|---|---|
| Cores for each node, in `light` | 0.46 | 0.25 | 0.13 | 0.15 |
| Puts per CPU-second at peak | 4,381 | 5,719 | 19,555 | 0.7 of Valkey's |

At peak, Pebble's flushes and compactions are 24% of a node, its memtable 9%, applying 21% and the commit's indexes 9%. Those follow from the keys that a put writes.

## The sync (`4c6044c`)

CPU of one process for a sync of 1.5 KB every 2 ms, in µs, less its timer. Two or three runs each.

| | µs | Verdict |
|---|---|---|
| Append and `fdatasync` | 123, 144, 150 | As it was |
| Over zeros, `O_DIRECT` and `fdatasync` | 94, 91, 98 | More than half of this is Go's monitor thread, which polls while a thread is in a system call. |
| The same, without telling the scheduler | 38, 38, and 109 beside a busy disk | A slow disk would hold up the collector's pause, and with it every read. |
| Over zeros, `io_submit` with `RWF_DSYNC`, and an eventfd in Go's poller | 30, 24, and 68 beside a busy disk | Chosen |

The last leaves the device's flush to a kernel worker, whose time is not counted to the process. That was about 35 µs a sync on the busy machine, which the first table leaves out: some 105 µs a put at 333 a second, and 7 at 4,000.
A trace showed one sync of the log's file by such a worker for each of 99 requests. No test cuts the power under this path: the tests of power loss run on
a file system in memory, which takes the same frames and zeros through `WriteAt`.

Files are still never used again, so a purge needs nothing new. Every release reads a length of zero as the end of the log.

## The loop

| Option | Result |
|---|---|
| A Go timer for the next tick | 66 µs a wake-up, since it wakes the monitor thread too. A timerfd costs 18, and is precise (`ffd0965`). |
| A goroutine for the loop, and two for each sync | 21 switches a put at 333 a second |
| Whoever brings the work takes the turn (`dffacc8`) | 14. Chosen. A caller's put is still handed over, because a turn may wait for the disk, and reads must not. |
| `GOMAXPROCS=1` | 800 to 850 µs a put where three had 1,280 to 1,460, before the row above. Go wakes a second thread for each event that finds it idle. Changing it with the load was not built: a compaction or a collection would hold reads up for 10 ms at a time. |

## Rounds (`ffd0965`)

At 4,000 puts a second, on the same busy machine:

| Option | µs a put | Median put, ms | |
|---|---|---|---|
| Writes wait once, at the leader, and a node syncs once a round of 3 ms | 299, 281, 262 | 3.9 to 4.0 | |
| The same with 4 ms | 260, 266, 296, 249 | 5.4 to 5.7 | Chosen, by a margin within the noise |
| Rounds of 6 ms that all nodes begin at the same agreed time, with one sync 0.6 ms later | 259, 242 | 5.9, 5.2 | Entries still came late, so a node synced 2.9 times a round. With 1 ms it was no better. Never committed. |

Rounds hurt callers who each wait for their last write, and a node cannot tell those from many independent ones without trying. So it tries, and stops if the
rate of writes falls by a third. With rounds of 3 ms, closed loops of 1, 4 and 32 callers made 957, 2,737 and 9,153 puts a second, against 574, 1,472 and 3,128 before (single runs).

## Idle

Heartbeats, check-ins and lease time now share one tick every 250 ms, and the control group's followers get no probe that only tells them a commit.
That barely showed, at 110 to 103 switches a second, until `strace` found a timer of Pebble's compaction scheduler that fires ten times a second. Without it
there are 49. In three runs on the busy machine the nodes then used 0.51 to 0.76% of a core, against 1.0 to 1.4% before. The goal is 0.5.

## A batch's validity

A batch with a put had 250 ms, which its owner's next erase waited out. A Go session whose reply lapses can show that its records still live, unless the batch
itself removed one. So only a batch that erases, or gets a key that it writes, keeps 250 ms. A list that shows a record which the same batch replaces has 50 ms,
and is `not_repeatable` if that lapses. An HTTP caller can only repeat the batch, so it gets 125 ms.

That exposed an older gap, in six simulated runs. A batch that erases or shortens a deadline waits for the backup target, and its validity did not allow for
that. If a record that it had read was erased or expired in the wait, no renewal was possible, and the repeat lost its reads. The waits were 56 to 357 ms.

- **Going back to 250 ms** would have covered three of the six.
- **Granting the longest validity** would leave none for a batch that reads and erases behind it.
- **Holding later erases until the batch is answered** would cover any wait, but a record may still expire, and receipts and handovers would have to know of the hold.
- **Granting 500 ms, only when evidence is owed,** won. It costs the owner's next erase up to that long. A target that is slower still can cost a batch its reads.

## Not kept

- **Sending an append to one follower at once, and to the other in bulk.** It would save three of the eight events. But a put would wait for one given follower, not
  for the quicker of two, and for a timer whenever that one stalls. It was [built later](replication.md), and the rounds removed.
- **A table of the erase states last written**, so that followers need not ask Pebble. That lookup fell from 1.9 to 0.6 µs a put, which did not show in the whole
  (29.3, 28.8, 27.7 against 29.6, 24.8, 30.3 µs).
- **Fewer allocations in applying.** All of applying is 11% of a node's CPU at 4,000 puts a second, and its allocations are mostly keys, which the layout decides.
  What every entry writes again, the shard's time and the applied index, already reaches Pebble only once in 128 KiB.
