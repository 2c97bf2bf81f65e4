# Figures of earlier commits

Apart from those of [store version 3](#store-version-3), these come from before [the ruler had shapes](ruler.md): one process, hundreds of calls under way, data in memory and runs of a few
seconds. Their commands are those of the commits named, and they cannot be compared with today's figures.

## Figures

Unless stated, all come from [`bench/compare`](../docs/performance.md#comparing) at commit `b076146`, built with `CGO_ENABLED=0`, on a 32-vCPU virtual machine
(AMD EPYC) that ran nothing else, on loopback and one disk. Three replicas share 6 cores, and the driver has 10 others.
Owners have 200 records of 400 B, and Lethe has its default flags. Each case ran once in each of three rounds. All runs are
shown in order, and ratios are of medians. No answer was wrong. Only ratios within one table count.

Cases marked † ran two at a time, each on 16 cores of its own. They shared the disk, which may have lengthened their tails.
The machine's host had other tenants, and kept its cores waiting for 85, 3 and 20 core-seconds in the three rounds of nine minutes.

### The standard turn

`compare --systems lethe,lethe-tls,valkey-zset,valkey-sharded,postgres --case turn,writes,puts --owners 5000 --duration 4s`

| System | Turns per CPU-s, p99 within 10 ms | Turns/s, p99 within 10 ms | Turns per CPU-s at peak | Turns/s at peak |
|---|---|---|---|---|
| Lethe | 1,286, 1,141, **1,190** | 4,445, 4,804, 6,009 | 1,362, 1,408, 1,299 | 8,919, 9,629, 10,055 |
| Lethe with TLS and a key | **1,047**, 1,255, 1,044 | 4,882, 4,848, 4,480 | 1,169, 1,287, 1,180 | 8,159, 9,728, 7,481 |
| Valkey, sorted sets | 3,016, **2,859**, 2,712 | 7,217, 6,792, 5,836 | 4,073, 3,684, 3,440 | 9,042, 9,720, 9,742 |
| Valkey, three primaries | 2,974, **2,822**, 2,655 | 19,302, 17,274, 16,022 | 3,303, 3,117, 3,090 | 21,505, 21,688, 22,952 |
| PostgreSQL | 517, 552, **526** | 5,448, 6,085, 5,616 | 544, 583, 562 | 6,058, 6,766, 6,246 |
| Lethe / best peer | 0.42 | 0.28 | 0.37 | 0.44 |
| Lethe at the earlier commit `6724033` | **984**, 874, 1,168 | 4,845, 5,225, 6,919 | 983, 1,121, 1,307 | 6,940, 8,745, 9,920 |

TLS and keys cost about an eighth of the turns per CPU-second, though the ranges of the first column overlap. The peers ran without TLS.
A busy client gathers its calls to save CPU, so Lethe's median read took 2.4 ms, against 0.3 to 0.9 ms for the peers and
1.1 to 1.3 ms at `6724033`. Its rate within 10 ms is below PostgreSQL's, and no higher than at that commit.

`compare --systems lethe-http,etcd,mongodb --owners 500 --duration 3s`†

| System | Turns per CPU-s, p99 within 10 ms | Turns/s, p99 within 10 ms | Turns per CPU-s at peak | Turns/s at peak |
|---|---|---|---|---|
| Lethe through a gateway | 141, 207, 220 | 874, 1,695, 1,757 | 225, 245, 257 | 2,188, 2,828, 2,932 |
| etcd | At no rate tried | At no rate tried | 354, 253, 277 | 2,771, 1,993, 2,223 |
| MongoDB | 153, 160, 123 | 1,183, 1,270, 878 | 192, 173, 165 | 1,694, 1,415, 1,467 |

The plot is of `--case curve --owners 500 --duration 2s`†, a line for each run. A time limit cut two of PostgreSQL's runs short.
One point of Valkey's, at 785 ms, lies on the edge.

![Read p99 against load](latency.svg)

### Writes

From the same clusters as the standard turn, in thousands of calls at peak:

| System | Puts only, a second | Per CPU-s | One read to two writes, a second | Per CPU-s |
|---|---|---|---|---|
| Lethe | 36.4, 36.7, 35.4 | 5.8, 5.8, 5.7 | 48.7, 42.4, 42.7 | 7.5, 6.6, 6.6 |
| Valkey, sorted sets | 43.8, 45.4, 40.0 | 22.5, 23.7, 21.2 | 65.8, 63.0, 68.7 | 26.4, 26.6, 28.0 |
| Valkey, three primaries | 112.5, 104.3, 96.8 | 22.2, 21.7, 19.3 | 117.2, 120.3, 108.5 | 23.8, 24.3, 20.3 |
| PostgreSQL | 20.7, 21.8, 23.0 | 3.5, 3.4, 3.6 | 28.3, 25.9, 27.0 | 4.1, 3.8, 3.9 |
| Lethe / best peer | 0.35 | 0.26 | 0.36 | 0.25 |

### Search by embedding†

`compare --systems lethe,postgres --case search --owners 100 --duration 2s`. Each search returns the exact best 10
of one of 24 owners, and is checked against scores worked out beforehand. [Search](../docs/guide/search.md#speed) has the figures for text.

| Vectors × dimensions | Lethe, per CPU-s | pgvector, per CPU-s | Ratio | Lethe, thousands a second | pgvector | Ratio |
|---|---|---|---|---|---|---|
| 300 × 384 | 3,518, 4,235, 3,320 | 1,561, 1,679, 2,281 | 2.1 | 23.1, 28.2, 22.1 | 12.3, 13.4, 19.2 | 1.7 |
| 300 × 1,536 | 2,364, 2,469, 2,099 | 1,216, 1,043, 1,163 | 2.0 | 15.2, 16.4, 13.6 | 9.3, 8.2, 9.1 | 1.7 |
| 3,000 × 384 | 1,712, 1,772, 1,628 | 342, 336, 338 | 5.1 | 10.9, 11.4, 10.4 | 2.2, 2.2, 2.1 | 5.0 |
| 3,000 × 1,536 | 597, 760, 687 | 169, 201, 205 | 3.4 | 3.5, 4.9, 4.3 | 1.1, 1.2, 1.3 | 3.5 |

Do not rely on the ratios for 300 vectors. In [other runs](long-reads.md#sketches) pgvector did about 2,800 and 1,300 per
CPU-second there, and the ratios were 1.2 and 1.7.

### Against the goals

From `change` to `big-owner`, a case runs beside standard turns at half the peak rate, 3,700 to 5,800 a second. Measurements
last 4 s, and the expiry a minute. `change`, `erase` and `overload` ran in that order on a cluster with `--owners 1000`. Those marked † had 500.

| Case | Goal | Measured | Met |
|---|---|---|---|
| `turn`: turns per CPU-s | Twice the best peer | 0.42 | No |
| `turn`: rate with p99 within 10 ms | Twice the best peer | 0.28 | No |
| `puts`, `writes` | Ahead of the best peer | 0.35 and 0.36 of its rate | No |
| `search`† | Twice pgvector | 3.4 and 5.1 with 3,000 vectors. With 300, 2.0 and 2.1 per CPU-s, and 1.7 of its rate. | Only with 3,000 |
| Through a gateway† | Ahead of etcd and MongoDB | 1.35 of MongoDB, but behind it in one run. At peak, 0.88 of etcd per CPU-s. | In part |
| `change`: the floor rises, rows are re-keyed at the default pace, 100 erases a second | 80% of the quiet figure, p99 within 10 ms | 75, 70, 66%. Read p99 7.1, 17.6, 11.3 ms; quiet 7.1, 7.7, 6.2. | No |
| `erase`: 100 a second, of the busiest owners | p99 within 100 ms | 76.5, 77.2, 77.4 ms. For 750 ms after a change of leader, [erases wait](tails.md#erases-wait-after-a-change-of-leader). | Yes |
| `history`†: 100,000 overwrites; 10,000 past erases | List p99 within twice a plain owner's | 6.1, 5.5, 12.2 ms; 7.6, 6.4, 8.6 ms. Plain: 7.4, 5.8, 10.4. | Yes |
| `history`†: an owner whose newest 10,000 rows have just expired, listed 500 times a second | The same | 24.4, 8.6, 9.8 ms. Others' read p99 29.1, 9.2, 11.2 ms; beside a plain owner 8.6, 9.5, 12.5. | In two runs of three |
| `expiry`†: a million rows of other owners expire in a minute | List p99 within twice the quiet one | 565, 37.8, 20.7 ms; quiet 173, 8.5, 6.4 | No |
| `big-owner`†: a million rows | Costs as for 200 rows; others do not notice | List p99 5.7, 7.6, 6.9 ms against 64.5, 11.7, 6.6. Erase 1.5, 1.6, 1.6 ms against 5.2, 1.8, 2.0. Others' read p99 7.6, 9.1, 9.1 ms before the erase, and 7.4, 10.6, 9.2 after. | Yes |
| `overload`: three times the peak, from 50,000 callers of one client | Quick refusals, 80% of the peak served, memory bounded | 68, 64, 80% served, and the rest `overloaded`. Read p50 148, 321, 69 ms, refusals included. The largest node grew by 9 MiB at most. | In one run of three |
| `overload`† through 64 clients (`--systems lethe-crowd`) | The same | 110, 94, 111% served, but only 28, 18, 19% of calls refused, and read p50 2.7, 3.7, 2.7 s. The largest node grew by 80, 64, 122 MiB. | Refusals are not quick |
| `cold`: data ten times a node's memory limit | Ahead of PostgreSQL | Not repeated. [The last section](#disk-and-memory-with-a-key-for-each-row) has an earlier commit's figures and profile. | No, then |

**Not measured at this commit:** writes to etcd and MongoDB, Valkey with a key per record, and overload with the
nodes on two cores, which [the journal](overload.md) has.

### Against the baseline

The [baseline](baseline.md) and a later commit took turns on such a machine, each with its own client and a new cluster.
The loop is closed, so these figures do not count as the number that matters. Every call was answered, and none wrongly.

```sh
taskset -c 0-5 lethe dev &
taskset -c 6-15 lethe bench --owners 2000 --records 200 --concurrency 256 --duration 6s
```

| Commit | Turns per CPU-s | Turns/s | List p99, ms | Put p50, ms |
|---|---|---|---|---|
| `4b87c0c`, the baseline | 546, 556, 584 | 3,878, 4,019, 4,139 | 23.6, 23.3, 20.1 | 11.5, 10.8, 10.2 |
| `d6f474a` | 1,062, 1,147, 1,176 | 6,104, 6,584, 6,637 | 6.9, 6.4, 6.3 | 16.8, 15.5, 15.4 |

### Why the misses

Each profile is of one run, on a machine that other work kept busy. `compare --profiles DIR` takes them. System calls are counted across the other shares.

| Miss | Commit | Where the CPU goes |
|---|---|---|
| The turn, in the client | `bb41ab7` | The client and its checks are 33 to 39% of the total above: about 290 µs a turn, where all of Valkey's turn takes 350. The Go scheduler takes 17% of the client, allocation 14% and system calls 14%. [What was tried](speed.md). |
| The turn, in a node | `bb41ab7` | Reads 40%, of which 15 are misses of the cache; applying writes 17%; system calls 16% |
| Puts | `bb41ab7` | Flushes and compaction 31%, applying 30%, system calls 11%. [The cost of each step](raft-log.md). |
| `change` | `bb41ab7` | Applying rises from 17 to 24% of a node, and lists from 10 to 19%. A connection's short reads run one after another, so [dearer reads become a queue](tails.md). |
| `overload` | `bb41ab7` | The driver uses 65% of all the CPU. Copying its 50,000 goroutines' stacks takes 18% of that, and scanning them 12%. Latency counts the driver's own backlog. The run with 64 clients was not profiled. |
| `expiry` | Before `bb41ab7` ([journal](tails.md#a-mass-expiry)) | Compaction 37% of a node, sweeping 10%, reads 15% |
| The gateway | Before `bb41ab7` ([journal](tails.md#the-gateway)) | A turn is ten HTTP exchanges: system calls 39% of the gateway, the scheduler 16%, encoding 6% |
| Search of 300 vectors | Not profiled | A search still makes [some 30 point reads](long-reads.md#sketches) of Pebble |

## Losing a node

The figures here and in the next section are of the earlier commit `954c509`, and were not repeated. They come from
three nodes with 4 vCPUs each and a load machine with 4 or 8. All are virtual machines (AMD EPYC) on shared hosts, on a tunnelled network with round trips of about
2 ms, whose speed varies from run to run. Binaries were built with `CGO_ENABLED=0`.

The closed loop peaked at 4,634 turns a second, with `--concurrency 256` (2,811 with 1,024,
and 3,688 with 4,096). Under 70% of that, each node in turn was stopped for 9 s. A second, light client shows
how long owners waited, since the first one's latency includes its own backlog.

```sh
lethe bench --owners 2000 --records 100 --rate 3250 --duration 30s &
lethe bench --owners 200 --records 20 --rate 100 --duration 25s --skew 0
```

| Nodes 1, 2, 3 | Light client's longest call | Heavy client's longest wait | Its calls left unsent | Failed or wrong |
|---|---|---|---|---|
| SIGKILL | 1.44, 1.30, 1.35 s | 1.6, 5.4, 5.7 s | 0, 1%, 0 | 0 |
| Cut off, then a power loss | 1.45, 1.52, 1.42 s | 1.5, 6.4, 13.0 s | 0, 0, 26% | 0 |
| Planned restart | 0.37, 0.13, 0.12 s | 0.4, 3.9, 3.4 s | 0 | 0 |

So no owner goes unserved for 3 s. But the heavy client takes in 196 MB a second, over one connection to each
node, and with two nodes it often got only 90 to 160. It then fell behind until the third was back, while the
light client's median read stayed near 3 ms.

## Re-keys, floors and rebuilds

At commit `954c509`, on the machines above. No answer was wrong, and no call failed.

**Five million rows, unthrottled**, with 10,000 erases, by the command under [Rehearsing a rollback](../docs/performance.md#rehearsing-a-rollback).
Afterwards all 5,162,805 live records were read back, and none of the 109,383 erased. A node's memory peaked at 940 MiB.

| | Rows | Time | Rows a second per node | Read p99 | Put p99 |
|---|---|---|---|---|---|
| Before | | | | 5.6 ms | 8.3 ms |
| Re-key | 5,012,659 | 263 s | 6,366 | 16.9 ms | 118 ms |
| Rollback | 5,063,164 | 260 s | 6,498 | 11.9 ms | 125 ms |

**At the default pace**, three runs in a row on one cluster. Each run's passes also look at the rows of the runs before, at
an eighth of the price of moving them.

```sh
lethe bench --owners 1500 --records 200 --rate 1000 --warmup 10s --duration 30s --rekey --erases 600
```

| Runs 1, 2, 3 | Rows a second per node | Read p99, times quiet |
|---|---|---|
| Re-key | 1,605, 1,298, 1,054 | 1.09, **4.98**, 1.20 |
| Rollback | 1,793, 1,625, 1,437 | 1.08, 0.99, 1.20 |
| Re-key, at commit `6ca4e49` | 1,678, 1,282, 1,049 | **1.53**, 1.31, 1.38 |
| The same with 500 owners and all processes on one 8-vCPU machine | 1,692, 1,708, 1,494 | **1.60, 2.04, 1.59** |

The aim is 460 rows a second with read p99 within 1.5 times the quiet one. The rate is met; the latency is not
reliably. Quiet read p99 was 4 to 11 ms on separate machines, and 1.4 to 3.8 ms on one. The run with 4.98 had stalls of a quarter
of a second in its quiet part too.

**A floor** with no old lease alive rose in 1.06 s, five times out of five, timed around `lethe floor raise N --wait`.

**An empty disk** in that store of 5.2 million rows (2.9 GB) was refilled in about 2 minutes, under 500 turns a second. That
node's memory peaked at 865 MiB. Read p99 was 9 ms and put p99 114 ms, and the longest call took 0.29 s.

## Disk and memory, with a key for each row

On a 32-vCPU virtual machine (AMD EPYC) that other work shared, in a build with cgo. No answer was wrong.

**Ten times the rows, the same memory.** One node with the default 1,024 MB, at commit `60488bb`, was loaded by
`lethe bench --owners N --records 200 --skew 0 --duration 20s`. It was then killed and started three times, with its files in the kernel's cache.

| Rows | On disk | Peak resident memory | From the start to an acknowledged put |
|---|---|---|---|
| 2 million | 1.4 GiB | 952 MiB | 0.5, 0.4, 1.2 s |
| 20 million | 11.0 GiB | 961 MiB | 1.4, 1.3, 1.2 s |

**Ten times more data than memory.** Each replica has 128 MB, which for PostgreSQL is its buffers alone, and 1.36 GB of values. Both
systems' files are dropped from the kernel's cache ten times a second. The figures are of the standard turn at its peak.

```sh
compare --shape cold
```

That command now limits each replica's memory with the kernel's cache included, as [Performance](../docs/performance.md#the-shapes) describes. The figures below are of its earlier form.

| System | Turns per CPU-s | Turns/s | Read p99, ms |
|---|---|---|---|
| Lethe | 446, 418, 245 | 2,344, 2,339, 739 | 26, 24, 1,568 |
| PostgreSQL | 455, 603, 625 | 1,272, 4,509, 4,580 | 325, 14, 5 |

**The goal of being ahead of PostgreSQL is missed.** The two did not take turns here: PostgreSQL ran about 15 minutes earlier.
The largest Lethe node ended at 132 MiB, which is over its limit. It spent 42% of its CPU reading the store for misses of its cache,
13% in its loop and 13% in compaction. With so small a memtable, the load took about 150 s, against PostgreSQL's 35.

## Store version 3

[What the fixes of version 4 cost](cost-of-fixes.md) was timed against this version alone, without the peers.

All are from a 32-vCPU virtual machine (AMD EPYC) that ran nothing else, on loopback, built with `CGO_ENABLED=0`. Each is the median of three runs,
which took turns with runs of `44a5fb1`, the commit before the data path and the storage were rebuilt. Only ratios within a shape count. No answer was wrong.

### Data in memory

`compare --shape NAME --systems SYSTEM --case turn --repeats 1 --duration 8s`, at commit `fad33b2`. [The journal](ruler.md#the-start-and-the-result) has every run in full.

| Shape | System | Turns per CPU-s (each run) | Clients, µs a turn | Servers, µs a turn | Read p50, p99, ms | Put p50, p99, ms | Turn p50, p99, ms |
|---|---|---|---|---|---|---|---|
| `fleet` | Lethe | **465** (465; 436; 473) | 905 | 1,244 | 0.26, 1.93 | 1.66, 18.7 | 4.76, 26.6 |
| `fleet` | Lethe with TLS | **411** (395; 411; 512) | 1,014 | 1,422 | 0.29, 1.69 | 1.60, 7.30 | 5.00, 13.0 |
| `fleet` | Valkey | **361** (359; 361†; 432) | 1,986 | 783 | 0.34, 9.04 | 8.60, 33.6 | 13.3, 75.8 |
| `fleet` | PostgreSQL | **280** (280; 264; 331) | 1,629 | 1,939 | 0.30, 0.89 | 3.83, 7.42 | 6.83, 13.6 |
| `concurrent` | Lethe | **674** (684; 572; 674) | 524 | 967 | 0.82, 3.46 | 1.72, 10.6 | 2.77, 13.1 |
| `concurrent` | Valkey | **660** (608†; 660†; 765) | 993 | 522 | 0.82, 10.2 | 9.00, 41.2 | 10.5, 51.6 |
| `concurrent` | Valkey, three primaries | **590** (541; 590; 631†) | 954 | 741 | 0.56, 5.50 | 8.26, 20.5 | 9.18, 24.8 |
| `single` | Lethe | **801** (580; 801; 859) | 541 | 708 | 0.64, 2.38 | 1.23, 103 | 2.01, 103 |
| `single` | Valkey | **1,107** (901†; 1,107†; 1,224) | 571 | 332 | 0.54, 10.2 | 7.49, 23.5 | 8.32, 28.8 |
| `light` | Lethe | **451** (406; 451; 518) | 836 | 1,381 | 0.18, 0.68 | 1.01, 28.8 | 3.00, 30.8 |
| `light` | Valkey | **350** (264; 350; 381) | 1,749 | 1,108 | 0.20, 1.97 | 7.37, 15.7 | 10.1, 19.2 |
| `light` | PostgreSQL | **269** (216; 269; 280) | 1,414 | 2,302 | 0.23, 0.75 | 1.59, 14.5 | 4.08, 16.6 |
| `batch` | Lethe | **917** (617; 917; 967) | 340 | 751 | 0.57, 1.95 | 1.40, 8.39 | 2.05, 9.10 |
| `batch` | Valkey | **697** (697; 692; 723) | 922 | 505 | 0.56, 3.96 | 8.54, 16.7 | 9.41, 18.4 |

† Read p99 was over 10 ms, so `compare` scores the run zero. The peer is given its figure here all the same.

With `--case turn,rate,puts` in `concurrent`:

| System | Highest turns/s within 10 ms | Puts only, per CPU-s | Puts only, a second |
|---|---|---|---|
| Lethe | **8,285** (8,285; 7,480; 13,031) | **5,041** (5,041; 4,461; 5,954) | **28,866** (28,866; 26,251; 34,172) |
| Valkey | **3,084** (1,034; 3,084; 4,580) | **17,103** (15,754; 17,103; 18,198) | **48,291** (45,579; 48,291; 58,002) |
| Valkey, three primaries | **10,563** (9,722; 10,563; 12,919) | **11,903** (10,190; 11,903; 13,355) | **85,648** (72,319; 85,648; 100,545) |

- **The runs differ widely.** The machine's host had other tenants, and its cores waited for the host's for between 1 and 89 s in a round of runs, all cores summed.
- Two systems ran at a time, each on 16 cores of its own, and shared the disk. One could be loading its data while the other was measured, which may have lengthened any system's tails.
- **Lethe's CPU time is understated**, because its asynchronous syncs run partly in a kernel worker that the score leaves out. With the servers' cores taken whole,
  its servers cost 4 to 11% more, and the peers' 8 to 19% more.
- PostgreSQL ran only in `fleet`, `light` and `cold`, and three primaries only in `concurrent`.
  [Earlier commits' figures](#figures) cover writes, overload and the loss of a node.

### Data larger than memory

`compare --shape cold --systems SYSTEM --case turn,rate --repeats 1`, at commit `a3fb36b`. The values are ten times each replica's memory.
Both systems loaded at the same time, and each was then measured for 15 s with the disk to itself.

| System | Turns per CPU-s (each run) | Clients, servers, µs a turn | Read p50, p99, ms | Put p50, p99, ms | Turn p50, p99, ms | Disk reads a turn | KB read, written a turn | Files over live values | Highest turns/s within 10 ms |
|---|---|---|---|---|---|---|---|---|---|
| Lethe | **426** (425; 426; 478) | 506, 1,829 | 1.17, 2.94 | 0.91, 2.54 | 2.26, 5.36 | 2.67 | 60, 44 | 1.56 | 3,940 (3,940; 2,401; 4,286) |
| PostgreSQL | **183** (183; 154†; 190) | 1,323, 4,153 | 2.10, 7.66 | 1.61, 6.00 | 4.51, 13.1 | 31.9 | 720, 149 | 1.55 | 82 (82; 986; 80) |

The search for PostgreSQL's highest rate is unreliable: in the two runs that ended near 80, it had just served 333 turns a second within 10 ms. The verdict below uses its best run.
[The cases for one node](ruler.md#the-other-shapes-cases-and-peers) ran at the same commit, with `expiry` on one half of the machine and `change,memory,restart` on the other.

These are **single runs**, at commit `ab424d5` on an 8-vCPU virtual machine:

- With 33 times more values than memory (`compare --shape cold --owners 36000 --memory-mb 128`, 11 million records), Lethe did 256 turns per CPU-second, against 253 at ten times
  on a like machine. A turn took 4.1 disk reads against 2.8. Read p99 was 4.3 ms, the files were 1.49 times the values, and a restart took 1.9 s.
- Search was compared with the nodes of `7ae9cf6`, which have a key for each row:

| Search | `7ae9cf6` | `ab424d5` |
|---|---|---|
| By embedding, per CPU-s: 300 records of 384 dimensions | 1,941 | 2,953 |
| 300 of 1,536 | 1,482 | 1,430 |
| 3,000 of 384 | 1,030 | 1,158 |
| 3,000 of 1,536 | 481 | 465 |
| By text, p50: 3,000 records | 6.2 ms | 7.6 ms |
| A million records | 2.9 s | 1.7 s |

### Targets

Ratios are of medians, to the peer with the most turns per CPU-second unless another is named. The goal is 2 in every shape and 4 in `cold`, and each floor is the least that was aimed for.

| Figure | Floor | Measured | Verdict |
|---|---|---|---|
| `fleet` | 1.5 | 1.29 | Missed |
| `concurrent` | 1.4 | 1.02 | Missed |
| `single` | 1.0 | 0.72 | Missed |
| `light` | 1.2 | 1.29 | Met |
| `batch`, against Valkey's pipeline | 1.5 | 1.32 | Missed |
| Highest rate within 10 ms, in `concurrent` | 1.2 | 0.78 of three primaries | Missed |
| Puts only, per CPU-second | 0.7 | 0.29 | Missed |
| A read's p50 | No worse than Valkey's | Lower in `fleet` and `light`, equal in `concurrent`, 0.57 against 0.56 ms in `batch`, and 0.64 against 0.54 in `single` | Missed in those two |
| A read's p99 | No worse than Valkey's | Lower in all five shapes, though PostgreSQL's is lower still in `fleet` | Met |
| A turn's p50 | No worse than Valkey's | Lower in all five shapes | Met |
| A turn's p99 | No worse than Valkey's | Lower in three shapes, but 103 against 29 ms in `single`, and 31 against 19 in `light` | Missed in those two |
| With TLS and keys, in `fleet` | 85% of the figure | 88% (85, 94 and 108% by round) | Met |
| A node in `light`, at 1,111 calls a second | At most 0.15 cores | 0.153 (0.173; 0.153; 0.132) | Missed |
| An idle node | Under 0.5% of a core | 0.47% (0.59; 0.47; 0.40) | Met, in two runs of three |
| A put on each replica, in `churn` | At most 15 µs | 79 µs (78; 79; 83), which is all that the servers do, sockets and Raft included | Missed |
| `cold`, against PostgreSQL | 2 | 2.33 | Met |
| `cold`, highest rate within 10 ms | 1.5 | 4.0 times PostgreSQL's best run | Met |
| Disk reads for a turn in `cold` | At most 3 | 2.67 (2.76; 2.64; 2.67), and 4.1 in the single run at 33 times the memory | Met at ten times, missed at 33 |
| A cached list or get, in the node | At most 3 µs | | Not measured in these runs |
| During a rollout, a re-key and 100 erases a second | 85% of quiet | 69% (69; 70; 67) | Missed |
| Read p99 meanwhile | Within 10 ms | 2.60 ms (2.55; 2.60; 2.62) | Met |
| While a million cold rows expire in a minute: list p99 | At most 1.5 times quiet | 1.01 (0.91; 1.01; 1.03) | Met |
| Put p99 meanwhile | At most 1.5 times quiet | 0.89 (0.89; 1.76; 0.87) | Met, in two runs of three |
| A node's peak memory | Within `--memory-mb` | 94% in `cold` (94; 94; 93), 89% in `churn` (88; 89; 91), 76% during a re-key (76; 72; 77) | Met |
| A restart with full write buffers | Within 10 s | 3.1 s (3.1; 3.1; 3.3) | Met |
| Files over live values | At most 1.6 | 1.56 in each run of `cold`, but 2.85 in `churn` (2.76; 2.89; 2.85) | Met in `cold`, missed in `churn` |
| Search by embedding | No slower | 0.96 to 1.52 times as fast, in single runs | Met for 384 dimensions, 4% short for 1,536 |
| Search by text | No slower | 23% slower on 3,000 records and faster on a million, in single runs | Missed on 3,000 |
| `cold` with 70 times more data than memory, or at ten times the usual size | | | Not measured |

### Against the earlier design

`44a5fb1` ran with its own client, under the same `compare` as the runs above. Those are of `fad33b2`, and in `cold` of `a3fb36b`.

| Median | `44a5fb1` | The runs above | Ratio |
|---|---|---|---|
| `fleet`, turns per CPU-s | 247 | 465 | 1.88 |
| `concurrent` | 443 | 674 | 1.52 |
| `single` | 361 | 801 | 2.22 |
| `light` | 250 | 451 | 1.80 |
| `batch` | 438 | 917 | 2.09 |
| `cold` | 161 | 426 | 2.65 |
| Disk reads a turn in `cold` | 11.1 | 2.67 | 0.24 |
| Put p99 in `cold`, ms | 102 | 2.5 | 0.02 |
| Highest turns/s within 10 ms, in `concurrent` | 6,273 (3,693; 6,273; 7,485) | 8,285 | 1.32 |
| Puts only, per CPU-s | 4,830 (4,830; 4,357; 5,282) | 5,041 | 1.04, which is within the noise |
| An idle node, % of a core | 1.21 (1.21; 1.58; 1.01) | 0.47 | 0.39 |
| **Worse:** files over live values in `cold` | 1.43 | 1.56 | 1.09 |
| **Worse:** puts only, a second | 31,446 (31,446; 29,687; 36,346) | 28,866 | 0.92, and lower in each pair |
| **Worse:** put p99 in `single`, ms | 8.7 (8.7; 9.8; 5.4) | 103 (122; 103; 28) | 12 |
| **Worse:** put p99 in `light`, ms | 4.0 (4.0; 5.8; 3.8) | 29 (57; 29; 1.8) | 7 |

The cause of those tails was not found. While `fad33b2` ran `single`, the other half of the machine may have been writing `churn` to the same disk.
`44a5fb1` had neither `churn` nor peers beside it. In `cold`, which had the disk to itself, put p99 was under 3 ms.

## Before the peers had their best clients

### Against the peers

These are three runs of commit `390c69e1`, on a 32-vCPU virtual machine (AMD EPYC) that ran nothing else. Its host was not wholly quiet. No answer was wrong.
Each is Lethe's turns per CPU-second over the peer's in the same run. [The shapes](../docs/performance.md#the-shapes) and [the method](../docs/performance.md#the-method) are below.

| Shape | Peer | Ratio | With the peer's client as `compare` has it |
|---|---|---|---|
| `concurrent` | Valkey, tuned | **1.08, 1.10, 0.97** | 1.39, 1.33, 1.46 |
| `fleet` | Valkey, tuned | **0.83, 0.95, 0.98** | 1.24, 1.42, 1.42 |
| `concurrent`, at 2,500 turns a second | Valkey, tuned | **0.92, 0.79, 0.95** | 1.24, 1.07, 1.15 |
| `cold`, over 45 s | PostgreSQL | Not measured with a tuned client | **3.26, 3.04, 3.52** |

- **Tuned** means that Valkey's client gets the raw sockets that Lethe's has, through its public `DialCtxFn` option. `compare` does not do that yet, so the ratios that it prints are too high.
- In the second run at 2,500, Lethe's read p99 was 20 ms, which scores zero. Both Valkeys missed 10 ms in two of those runs.
- If PostgreSQL's client cost nothing, `cold` would give 2.3 to 2.6.

The sections below give costs and latencies. They are of commit `f5f164b7` on a like machine, on loopback, built with `CGO_ENABLED=0`, and **with Valkey's client untuned**.
[The journal](ruler.md#store-version-5-at-f5f164b7) has the output. No run reported a wrong answer or a failed call.

### Data in memory

```sh
compare --shape NAME --systems lethe,valkey --case turn --repeats 3 --duration 5s
```

Each figure is the median of three runs, in which the systems took turns of one second. Only ratios within a shape count.

| Shape | System | Turns per CPU-s (each run) | Clients, servers, µs a turn | Read p50, ms | Read p99, ms (each run) | Put p50, ms | Put p99, ms (each run) |
|---|---|---|---|---|---|---|---|
| `concurrent` | Lethe | **1,042** (1,011; 1,183; 1,042) | 429, 531 | 0.60 | 1.65 (1.74; 1.50; 1.65) | 4.89 | 9.01 (9.22; 8.94; 9.01) |
| `concurrent` | Valkey | **711** (709; 793; 711) | 891, 509 | 0.60 | 2.75 (2.75; 2.65; 2.83) | 8.28 | 15.32 (15.05; 15.33; 15.32) |
| `concurrent` | Valkey, three primaries | **586** (586; 617; 573) | 947, 761 | 0.56 | 2.44 (2.51; 2.12; 2.44) | 7.83 | 17.86 (17.86; 17.02; 18.02) |
| `light` | Lethe | **451** (431; 481; 451) | 877, 1,294 | 0.19 | 0.71 (0.71; 0.63; 0.89) | 4.47 | 8.17 (4.06; 8.17; 8.49) |
| `light` | Valkey | **353** (353; 366; 332) | 1,722, 1,110 | 0.18 | 1.40 (1.40; 1.29; 1.66) | 7.13 | 15.79 (16.96; 15.79; 15.30) |
| `batch` | Lethe | **962** (1,083; 962; 947) | 419, 620 | 0.64 | 2.07 (1.89; 2.07; 2.80) | 5.41 | 9.94 (9.13; 10.34; 9.94) |
| `batch` | Valkey | **618** (701; 618; 612) | 1,055, 564 | 0.69 | 3.44 (2.47; 3.82; 3.44) | 8.81 | 16.70 (15.35; 17.42; 16.70) |
| `fleet` | Lethe | **580** (692; 580; 568) | 817, 908 | 0.23 | 1.12 (0.84; 1.32; 1.12) | 4.95 | 9.85 (9.44; 9.85; 10.54) |
| `fleet` | Valkey | **417** (441; 417; 390) | 1,652, 747 | 0.23 | 2.06 (1.77; 2.06; 2.13) | 7.23 | 13.70 (13.17; 13.86; 13.70) |
| `single` | Lethe | **1,024** (1,169; 840; 1,024) | 480, 497 | 0.59 | 1.62 (1.42; 2.49; 1.62) | 4.73 | 8.87 (8.66; 10.06; 8.87) |
| `single` | Valkey | **1,124** (1,176; 949; 1,124) | 553, 336 | 0.49 | 1.77 (1.65; 2.44; 1.77) | 6.70 | 10.91 (10.88; 11.60; 10.91) |

† Read p99 was over 10 ms. Lethe then scores zero, and a peer keeps its figure.

`concurrent` ran with `--systems lethe,valkey,valkey-sharded --case turn,rate,puts`:

| System | Highest turns/s within 10 ms | Puts only, per CPU-s | Puts only, a second |
|---|---|---|---|
| Lethe | **15,705** (16,773; 15,677; 15,705) | **9,590** (9,515; 9,904; 9,590) | **71,967** (71,967; 74,445; 68,299) |
| Valkey | **5,911** (7,199; 4,684; 5,911) | **20,527** (20,104; 20,527; 21,272) | **64,963** (64,963; 66,355; 63,896) |
| Valkey, three primaries | **10,273** (9,273; 10,273; 14,001) | **14,065** (11,780; 14,272; 14,065) | **109,273** (90,512; 116,431; 109,273) |

`busy` is a **single run** of the same systems, each at 70% of its own highest rate:

| System | Turns a second | Turns per CPU-s | Clients, servers, µs a turn | Read p50, p99, ms | Put p50, p99, ms |
|---|---|---|---|---|---|
| Lethe | 11,770 | **1,562** | 302, 339 | 0.94, 4.67 | 6.05, 27.42 |
| Valkey | 4,169 | **1,309**† | 522, 242 | 1.17, 14.55 | 8.97, 24.98 |
| Valkey, three primaries | 9,684 | **1,452** | 440, 248 | 1.46, 6.70 | 8.92, 20.30 |

- In `light`, the median put took 1.04 ms in the first run, and 4.47 and 4.97 in the others.
- **The host was busy at times.** The machine's cores, summed, waited for it for 43 s in `batch`, 10 s in `fleet`, 24 s in `single` and `busy` together, and under 2 s in each other shape.
- The score leaves out kernel workers, in which Lethe's asynchronous syncs partly run.
- PostgreSQL ran only in `cold`, and three primaries only in `concurrent` and `busy`.

### Data larger than memory

These are medians of `compare --shape cold --systems lethe,postgres --case turn,memory --repeats 3 --duration 5s`. The values are ten times each replica's memory.

| System | Turns per CPU-s (each run) | Clients, servers, µs a turn | Read p50, ms | Read p99, ms (each run) | Put p50, ms | Put p99, ms (each run) | Disk reads a turn | KB read, written a turn |
|---|---|---|---|---|---|---|---|---|
| Lethe | **518** (570; 518; 338) | 501, 1,457 | 0.98 | 3.66 (3.00; 3.66; 4.64) | 1.69 | 9.10 (8.34; 9.10; 10.14) | 2.89 | 81.30, 50.18 |
| PostgreSQL | **165** (181; 160; 165†) | 1,326, 4,725 | 2.18 | 8.89 (7.74; 8.89; 10.97) | 1.42 | 6.40 (4.87; 6.63; 6.40) | 30.66 | 1,057, 104 |

**Lethe's runs differ widely.** They made 2.8, 2.9 and 7.7 disk reads a turn, and wrote 30, 50 and 127 KB. Five seconds are too short to average out compactions,
which are the likely cause.

The largest node's memory peaked at 123 MiB, which is 86% of its `--memory-mb`. KB are the whole device's.

### One node's puts

At commit `5f0b3bc8`, on a like machine, a lone node had 12 shards, 4,096 MB and 8 cores. Four processes on other cores each ran
`lethe bench --lists 0 --gets 0 --records 1 --owners 2500 --concurrency 700 --duration 8s`. The two builds alternated.

| Commit | Puts a second (each run) | Cores used |
|---|---|---|
| `5f0b3bc8` | **93,761** (76,197; 93,761; 108,412) | 3.8 to 4.2 |
| Store version 4 (`6314015`), each run the better of `--concurrency` 250 and 700 | **29,631** (26,978; 29,631; 34,617) | 1.7 |

The slowest run of `5f0b3bc8` is 2.2 times the fastest of `6314015`.

### Not measured at this version

Mass expiry, a restart, search, TLS and an idle node were last measured with `compare` [at store version 3](#store-version-3).

## Splits under load

`lethe dev --shards 1` under `lethe bench --rate 1000 --duration 40s` ended with 8 and 7 shards in two runs, and every
call was answered rightly. A child had its leader 9 to 23 ms after the split was applied, and the slowest call took
95 ms. That was recorded at commit `6380df0`, on store version 1, on an AMD EPYC machine that was busy with other work.

## Store version 4 beside commit `f5ff3f32`

These are runs of `.ci/spiral`, and then of `.ci/spiral change`.

| In three runs | Store version 4 | Commit `f5ff3f32` |
|---|---|---|
| Calls that failed with no fault, of 400,000 | 13,320; 7,426; 23,050 | 0 |
| In the cut, of 300,000 | 29,335; 31,752; 12,402 | 0 |
| In the 20 s after it | 4,689; 13,219; 1,028 | 0 |
| Beside the slow disk | 3,170; 6,423; 4,919 | 0 |
| Snapshots installed | 15; 22; 16 | 0 |
| The longest call in the cut | Over 10 s | 1.7 to 2.1 s |
| Put p99 beside the slow disk | 5.7 to 10 s | 0.52 to 0.60 s |
| The load, which now waits for the slow node | 50; 55; 66 s | 86; 81; 86 s |

At half the size (`-owners 6500 -shard-mb 40`) no call failed in either of two runs.

| | Store version 4, 0.9 million rows | Commit `f5ff3f32`, the same | The same, 3.8 million |
|---|---|---|---|
| Calls that failed | 1,216 | 0 | 0 |
| Rows a second per node: the check | 13,200 | 37,700 | 34,900 |
| The move, at a pace of 15,000 and at `max` | 1,700; 2,500 | 4,600; 3,700 | 4,900; 5,200 |
| The rollback, at `max` | 2,400 | 1,800 | 4,100 |
| Read p99, ms: in calm, and at worst in the re-key | 32; 848 | 28; 41 | 22; 15 |
| Erase p99, ms: at worst in the re-key | 3,156 | 188 | 56 |
| In the rollout | 548 | 70 | 252 |
| Bytes written for a moved row, on three replicas | 12,000 to 13,000 | 2,600 to 2,700 | 2,400 |

## The spiral, at store version 5

These stood in the manual until store version 8. So did this: a node's metrics took 1.1 to 1.2% of its CPU, in three profiles under `lethe bench --owners 200 --rate 3000`.

### One replica that falls behind

`.ci/spiral` loads 3.8 million records into six nodes, of which one has half a core and stands still for 15 s. Under 20,000 calls a second it then cuts a second node off, and slows a third one's disk.
In three runs at commit `f5ff3f32`, each on ten EPYC cores, no call failed and no snapshot was needed. The longest call in the cut took 1.7 to 2.1 s, and put p99 beside the slow disk was 0.52 to 0.60 s.
[The journal](stuck-shards.md#the-spiral) has earlier runs that failed.

### A re-key beside a steady load

`.ci/spiral change` re-keys every record of that cluster and rolls it back, beside 10,000 checked erases and a hundred timed ones a second. It then restarts each node while the processes roll.
The six nodes share seven cores, and each column is one run at commit `f5ff3f32`. No call failed, but the test misses its goals of speed: 100,000 rows checked and 5,000 moved or restored a second, erases within 200 ms, and reads within 1.5 times calm.

| | 0.9 million rows | 3.8 million |
|---|---|---|
| Rows checked a second on each node | 37,700 | 34,900 |
| Rows moved, at a pace of 15,000 and at `max` | 4,600; 3,700 | 4,900; 5,200 |
| Rows restored, at `max` | 1,800 | 4,100 |
| Read p99 in ms, in calm and at worst in the re-key | 28; 41 | 22; 15 |
| Erase p99 in ms, at worst in the re-key and in the rollout | 188; 70 | 56; 252 |
| Bytes written for a moved row, on three replicas | 2,600 to 2,700 | 2,400 |

In `compare --shape concurrent --case change`, the turns keep 75% of their quiet turns per CPU-second at the default pace. At `--rekey-rate 15000` they keep 37 to 58%, and read p99 rises from 1.1–2.4 to 3.9–4.5 ms.
