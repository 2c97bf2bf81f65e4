# An honest ruler

## The problem

The comparison flattered Lethe in three ways. Its client had raw sockets, and the peers' did not. Two of a turn's six lists repeated others.
And it measured seconds of a dozen shards, in which no digest, purge or backup ever fell. [Performance](../docs/performance.md) has the method and the figures.

## The peers

Both clients get raw sockets through their public hooks. The code is a copy, so that a change to Lethe's transport cannot move a peer.
PostgreSQL's reads that are under way together now go as one pipeline, as Lethe's and Valkey's do. These gains were not measured one by one.
Lethe's lead in `cold` was 3.0 to 3.5 before them, and is 2.1 after, though on 10,000 owners and not 16,000.

Settings were tried in `cold` with 7,000 owners, once each, on a busy machine:

| PostgreSQL | Turns per CPU-s | Verdict |
|---|---|---|
| As it was | 365 | |
| A commit delay of 5 ms, a lazy log writer and no background writer | 415, with a median put of 5.9 ms for 0.9 | Taken |
| Buffers of 16 MB for 48 | 363 | No |
| Direct I/O with buffers of 80 MB | The primary died in its 192 MiB | No |

With 48 connections and an unpaced `vacuum analyze`, it also died there. It now has 32, and the vacuum is paced.
Not tried: an index that holds the values. It would keep an owner's rows together, but takes none over 2.7 KB.

## The roofline

It is one thread of raw system calls on each of three servers, for both the Go client and the doors. It syncs each put at once, so puts that wait could beat its syncs.
`LetheStore` needs more than it answers, and has no roofline.

## Fitting a day into minutes

The customer has 4.6 rows for each turn of a day at the peak. A chore costs rows, so a fair run must keep that proportion.

| Option | Why not |
|---|---|
| A whole day in 60 s at the true rate | It allows 83,000 rows, which are not cold. |
| A whole day at a far higher rate | A turn's cost falls with the rate, and the customer's node has 100 a second. |
| Shorten the periods, and measure a minute | A purge or a backup then falls in it or not, by chance. |
| **Shorten the digests' period, and run each rarer chore once and weigh it** | Chosen. It also gives the cost of each chore, which the metrics do not. |

Digests run by their period, and not as one weighed pass, so that a limit in bytes a second would show as it does for the customer.
The price is three restarts, since only flags set the periods, and a constant of 2.5 purges a day that must follow the node's schedule.
The nodes keep their true 270 replicas, so the short day multiplies whatever a digest or a purge costs for each shard. That part was not measured apart.

## What it showed

Lethe makes 0.48 of PostgreSQL's turns in `day`, where `cold` gives 2.13. Digests are 53% of its CPU. Without them it would be level.
The plain turn costs 2,758 µs there against 1,704 in `cold`, though it has less data. The likely causes are the 270 replicas and the backup target.
A re-key, which the main job is named for, is 0.2%.

The digests' cost is unsure. It is the difference of two stretches, and a run with half the rows on a busy machine gave 898 µs, with 114 KB read for 265.
In that run's profile, hashing with its reads was only 11% of a node. Digests may also cost the turns, by emptying the caches.

In one run of `concurrent` on a busy machine, Lethe made 0.84 of Valkey's turns with a median put of 0.6 ms, and with `Unhurried` 1.05 with 6.0 ms.

## What failed

- One run of `day` was to take 4 minutes. It takes 4.7, with 3,000 owners where 5,000 were planned, so its values are only 2.7 times the memory.
- A child that is tied to its parent dies with the thread that started it. Restarting nodes so killed workers, and the first cure killed PostgreSQL.
- Copying this ruler into an older tree does not compile. An older build brings its own `compare` for the clients instead.

## Old against new

`day` ran three times each, in turn, at `1371b4e9` and at `9d9c4758`, on 32 vCPUs (AMD EPYC). The storage work, the digests' rate in bytes and sleeping shards lie between them.
**`day` itself changed too,** following the product's defaults: 62 replicas in place of 270, and digests weighed at 2.9 a day in place of 24.
In the third runs the machine's CPUs waited about 70 s for the host's, against under 1 s in the others. No run of `day` failed or scored zero.

| Lethe | `1371b4e9` | `9d9c4758` |
|---|---|---|
| Turns and expiry, µs a turn | 2,212; 2,255; 3,885 | 2,183; 2,032; 2,759 |
| Digests | 2,780; 2,407; 2,538 | 144; 219; 169 |
| Purges | 553; 507; 446 | 142; 179; 189 |
| A backup | 51; 40; 51 | 29; 23; 39 |
| A re-key | 10; 10; 12 | 6; 6; 6 |
| Erases | 1; 1; 1 | 0; 2; 1 |
| **All** | **5,607; 5,220; 6,934** | **2,504; 2,461; 3,164** |
| Read p99 in the ordinary stretch, ms | 6.0; 4.6; 9.2 | 3.0; 3.2; 3.7 |
| Read p99 in a re-key, ms | 40.0; 27.1; 113.7 | 16.9; 11.6; 24.0 |
| Turns and expiry: KB read a turn | 69; 66; 67 | 100; 86; 65 |
| Turns and expiry: KB written a turn | 23; 23; 33 | 58; 42; 24 |

Most of the gain is that digests come less often. Weighed at 2.9 a day, the old runs would cost about 3,160, 3,100 and 4,700 µs. That is computed, not run.
The plain turn costs about what it did, and in two runs it read and wrote more. It is now 83 to 87% of the day.

The other shapes were not run in turn with their old commits, so the machine's state differs too.

| Ratio to the peer | Before | `9d9c4758` |
|---|---|---|
| `day` | 0.48 | 1.26; 1.32; 1.27 |
| `cold` | 2.13 | 1.62; 1.76; 2.10 |
| `concurrent`, puts waiting | 1.16; 1.18; 1.11 | 1.16; 1.12; 1.15 |
| `concurrent`, puts sent at once | | 0.96; 0.92; 0.97 |
| `fleet`, puts waiting | 0.94; 1.04; 0.93 | 0.89; 1.02 |
| `fleet`, puts sent at once | | 0.85; 0.86 |

All three runs of `cold` are below the earlier one, while PostgreSQL stayed level. Two made twice the disk reads. The cause was not looked for.
Time ran out in the third run of `fleet`, and before `dense`. The figures that these replace follow.

### A customer's day

This is **one run** of `compare --shape day --systems lethe,postgres,roofline` at commit `65869532`. Lethe makes **0.48** of PostgreSQL's turns, and the roofline 4.8.

| Work | Lethe: µs a turn | KB read, written | Read p99, ms | PostgreSQL: µs a turn | Read p99, ms |
|---|---|---|---|---|---|
| Turns and expiry | 2,758 | 79, 25 | 5.4 | 3,351 | 8.2 |
| Digests; `amcheck` | 3,759 | 265, 21 | 7.3 | 6 | 17.5 |
| Purges; the vacuum of indexes | 451 | 52, 54 | 6.1 | 11 | 23.2 |
| A backup | 54 | 3, 2 | 7.0 | 8 | 36.2 |
| A re-key | 16 | 2, 0 | 24.4 | 1 | 19.2 |
| Erases | 3 | 0, 0 | 5.3 | 1 | 17.2 |
| **All** | **7,042** | 401, 102 | | **3,377** | |

### Data larger than memory

This is **one run** of `compare --shape cold --owners 10000 --duration 10s` at the same commit. The values are about seven times each replica's memory.
Lethe makes **2.13** times PostgreSQL's turns, and the roofline 5.4.

| System | Turns per CPU-s | Read p50, p99, ms | Put p50, p99, ms | Disk reads a turn | KB read, written a turn |
|---|---|---|---|---|---|
| Lethe | 587 | 0.8, 2.6 | 0.8, 3.0 | 3.3 | 96, 60 |
| PostgreSQL | 276 | 3.8, 10.5 | 6.0, 12.5 | 30.6 | 449, 84 |

### Data in memory

These are runs of `compare --shape NAME --duration 5s --working 300000` at commit `b279c12b`, while another benchmark used the machine's other half.
Puts waited for each other there, as they now do only with `Unhurried`. Times are the range over the runs.

| Shape | Lethe over Valkey | The roofline over Valkey | Read p99, ms: Lethe; Valkey | Put p50, ms: Lethe; Valkey |
|---|---|---|---|---|
| `concurrent` | **1.16, 1.18, 1.11** | 1.77, 1.82, 1.89 | 1.4 to 1.8; 2.5 to 3.2 | 4.3 to 4.6; 8.2 to 8.5 |
| `fleet` | **0.94, 1.04, 0.93** | 1.53, 1.52, 1.52 | 0.8 to 1.2; 1.5 to 1.8 | 4.5 to 5.0; 7.3 |
| `dense` | **0.89, 0.90** | 1.65, 1.70 | 1.7 to 2.3; 3.1 to 4.2 | 4.8 to 5.3; 8.6 to 8.8 |
