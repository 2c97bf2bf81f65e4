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
