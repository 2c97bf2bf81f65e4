# Reads during change

**Problem.** During a floor raise, a re-key and 100 erases a second (`compare --case change`), read p99 was 44 to 62 ms
against 7 when quiet. The goal is 10 ms, and 80% of the quiet turns per CPU-second.

## The cause was not a lock

In an execution trace of a node, reads were blocked for 39 ms in 3 s, on all locks together. But a connection's short reads
run one after another on one goroutine, and the driver's took two thirds of a core even on that node, which need not
have been the busiest. Whatever made a read dearer became a queue.

| Share of the CPU of those reads | Cause | Now |
|---|---|---|
| 29% | Renaming a value's fields parsed its strings byte by byte, into a new copy | Strings are passed over with `IndexByte`, and a read has one buffer |
| 14% | Each listed record's name was matched, rendered and matched back | Once for each namespace, unless the migration looks at keys |
| 9% | Gets from the store. A record has two names, and the cache of a busy owner did not know that one is absent | It does, until the owner outgrows its 4 MiB |
| 14% | A miss first moved every pending write into Pebble, so readers did nine tenths of that work | Only if one of them may be the same owner's |

Alternating on a quiet 32-vCPU AMD EPYC, with 2,500 owners, 4 s measurements and the nodes on 6 cores. The load is half of each run's
own peak. The later commit has other work too, store version 2 included. One more run of the earlier was cut off before its result.

| | Turns/s | Read p99, ms | Quiet p99, ms | Share of the quiet figure |
|---|---|---|---|---|
| `ee08bb2` | 4,127, 3,838 | 112, 16 | 7.1, 7.6 | 0.72, 0.82 |
| `63a56cd` | 4,387, 5,931, 5,594 | 13.1, 14.0, 10.5 | 8.2, 9.3, 8.6 | 0.84, 0.79, 0.88 |

With the first three changes alone, single runs gave 7.7 and 30 ms on a busy machine and 54 ms on the quiet one.

So p99 still misses. Not tried: spreading a connection's reads over cores once it falls behind, and a cache with fewer
pointers. The collector marks for 33 to 45 ms about once in a 3 s trace, which is about the slowest hundredth of the time.

## Erases wait after a change of leader

`--case erase` gave p99 of 75 to 100 ms in some runs and 200 to 630 in others, before and after these changes, with p50 near 65.
The guess was that the peak just before had made the client ask for longer validities, but a pause of 2 s changed nothing.
In two runs with the nodes' logs, the slow erases coincided with new leaders being elected for a thirteenth shard, which a
split had made. A new leader confirms no erase for 750 ms, since it cannot know what its predecessor granted.
The four measurements that followed on those clusters gave 84, 76, 100 and 80 ms. Handing the horizon over with a planned
transfer or a split would remove the wait, and was not built.

## A mass expiry

One run of `--case expiry`, on a machine at a load above 200: list p99 30 ms against 6 when quiet, where the goal is twice.
Compaction was 37% of a node's CPU, sweeping 10%, reads from the store 7% and from the cache 8%. Three nodes with up to three
compactions each shared six cores. Nothing was changed for it.

## The gateway

By `perf`, encoding replies by reflection is 6% of the gateway's CPU. System calls are 39% and the scheduler 16%, so a
hand-written encoder was not built. A turn is ten HTTP exchanges, and cost follows load: 93 turns per CPU-second at a tenth
of the peak and 359 at the peak, in one run on a busy machine.
