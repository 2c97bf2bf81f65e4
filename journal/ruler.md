# A ruler shaped like the load

**Problem.** The first ruler drove one process with hundreds of calls under way, on data in memory, for four seconds. It rewarded lingering: the
figure rose by 57% while the median list went from 0.75 to 1.6 ms. Users have thousands of processes that each make a few turns a second.

| Question | Chosen | Not chosen |
|---|---|---|
| How are many processes checked? | Any worker takes any owner, and sends its calls to one judge. | With owners of its own, a worker would never read another's put. A ledger in shared memory would put its locks into the measured clients. |
| At what rate? | One rate for all systems, and the highest as a column of its own | Each system's own: cost falls as the rate rises, so the figure would follow the noise of the search. |
| How is a steady state reached? | The puts of one past lifetime are loaded, with their deadlines. | Waiting a lifetime takes minutes, and with a short one records die in a buffer. |

**What failed.**

- The ledger's rule that nothing appears below a newer record is wrong for peers, whose ranks are drawn by callers. It now holds only Lethe.
- 4,000 turns a second on 2,000 owners was too much for the quiet machine (`e7a0fa5`). In `fleet` and `concurrent` Lethe's read p99 was over 4 s in five runs of six, and
  only Valkey with three primaries always stayed within 10 ms. It did 503, 539 and 502 turns per CPU-second in `fleet`, and 694, 753 and 1,036 in `concurrent`. A shape took 11.5 minutes.
- In `cold`, nodes of 144 MB stalled on their memtables and refused the load of the past, so they now shrink after it. PostgreSQL did not fit its limit until the load's
  connections were closed. Its load alone took 303 s on that machine, so `cold` missed the aim of ten minutes there. A later run of the finished ruler took 7 min 48 s on a shared machine.
- Autovacuum and timed checkpoints could miss a measurement, so the driver starts them. A commit delay of 0, 2 and 5 ms gave 562, 630 and 605 turns per
  CPU-second, in single runs on a busy machine. Turning off valkey-go's pipelining changed nothing beyond the noise.

## The start and the result

The start is commit `44a5fb1`. It took turns three times with `fad33b2` on a quiet machine, each with its own client under the finished ruler, as
[Earlier figures](earlier-figures.md#store-version-3) describes. The peers ran in `fad33b2`'s turns. Each system's runs are in order, and † marks a read p99 over 10 ms.

| Shape | System | Turns per CPU-s | Clients, µs a turn | Servers, µs a turn | Read p50, p99, ms | Put p50, p99, ms | Turn p50, p99, ms |
|---|---|---|---|---|---|---|---|
| `fleet` | Lethe | 465 | 905 | 1,244 | 0.26, 1.93 | 1.65, 17.6 | 4.76, 26.6 |
| `fleet` | Lethe | 436 | 968 | 1,324 | 0.27, 1.86 | 1.82, 21.8 | 5.12, 26.7 |
| `fleet` | Lethe | 473 | 898 | 1,217 | 0.25, 2.29 | 1.66, 18.7 | 4.73, 24.6 |
| `fleet` | Lethe with TLS | 395 | 1,086 | 1,443 | 0.33, 2.36 | 2.06, 8.71 | 5.97, 18.4 |
| `fleet` | Lethe with TLS | 411 | 1,014 | 1,422 | 0.29, 1.69 | 1.60, 7.30 | 5.00, 13.0 |
| `fleet` | Lethe with TLS | 512 | 823 | 1,131 | 0.23, 1.22 | 1.19, 5.25 | 3.77, 9.15 |
| `fleet` | Valkey | 359 | 2,001 | 784 | 0.38, 9.04 | 9.26, 33.6 | 14.4, 75.8 |
| `fleet` | Valkey | 361† | 1,986 | 783 | 0.34, 10.3 | 8.60, 36.9 | 13.3, 96.1 |
| `fleet` | Valkey | 432 | 1,637 | 678 | 0.24, 3.95 | 7.95, 24.4 | 11.7, 41.1 |
| `fleet` | PostgreSQL | 280 | 1,629 | 1,939 | 0.30, 0.89 | 3.83, 6.55 | 6.83, 10.4 |
| `fleet` | PostgreSQL | 264 | 1,719 | 2,071 | 0.31, 1.17 | 3.92, 7.42 | 7.06, 13.6 |
| `fleet` | PostgreSQL | 331 | 1,394 | 1,631 | 0.24, 0.73 | 3.37, 54.3 | 5.82, 58.2 |
| `fleet` | Lethe at `44a5fb1` | 247 | 1,117 | 2,929 | 0.34, 6.35 | 2.42, 40.7 | 6.86, 64.1 |
| `fleet` | Lethe at `44a5fb1` | 245 | 1,226 | 2,849 | 0.39, 3.97 | 3.60, 18.2 | 8.42, 33.0 |
| `fleet` | Lethe at `44a5fb1` | 330 | 844 | 2,187 | 0.25, 1.14 | 1.30, 7.97 | 4.08, 11.3 |
| `concurrent` | Lethe | 684 | 524 | 937 | 0.81, 2.74 | 1.60, 7.49 | 2.56, 9.34 |
| `concurrent` | Lethe | 572 | 539 | 1,208 | 0.86, 3.46 | 1.72, 21.9 | 2.77, 24.2 |
| `concurrent` | Lethe | 674 | 517 | 967 | 0.82, 4.53 | 1.76, 10.6 | 2.80, 13.1 |
| `concurrent` | Valkey | 608† | 1,067 | 577 | 0.99, 15.2 | 9.41, 52.6 | 11.2, 63.4 |
| `concurrent` | Valkey | 660† | 993 | 522 | 0.82, 10.2 | 9.00, 41.2 | 10.5, 51.6 |
| `concurrent` | Valkey | 765 | 842 | 466 | 0.55, 7.49 | 8.34, 25.8 | 9.12, 31.9 |
| `concurrent` | Valkey, three primaries | 541 | 1,041 | 806 | 0.65, 5.50 | 8.39, 20.5 | 9.45, 24.8 |
| `concurrent` | Valkey, three primaries | 590 | 954 | 741 | 0.56, 4.66 | 8.12, 18.4 | 9.03, 20.6 |
| `concurrent` | Valkey, three primaries | 631† | 889 | 696 | 0.53, 11.5 | 8.26, 45.8 | 9.18, 52.8 |
| `concurrent` | Lethe at `44a5fb1` | 443 | 501 | 1,754 | 0.91, 3.82 | 1.97, 12.2 | 3.19, 14.1 |
| `concurrent` | Lethe at `44a5fb1` | 371 | 664 | 2,030 | 1.21, 6.46 | 2.26, 13.9 | 3.76, 17.6 |
| `concurrent` | Lethe at `44a5fb1` | 459 | 461 | 1,716 | 0.80, 2.38 | 1.31, 7.96 | 2.27, 9.23 |
| `single` | Lethe | 580 | 708 | 1,016 | 0.95, 4.55 | 2.35, 122 | 3.60, 122 |
| `single` | Lethe | 801 | 541 | 708 | 0.64, 2.38 | 1.23, 103 | 2.01, 103 |
| `single` | Lethe | 859 | 496 | 668 | 0.61, 1.80 | 1.17, 27.9 | 1.93, 28.7 |
| `single` | Valkey | 901† | 707 | 403 | 0.70, 10.2 | 7.88, 23.5 | 9.06, 28.8 |
| `single` | Valkey | 1,107† | 571 | 332 | 0.54, 15.3 | 7.49, 30.2 | 8.32, 42.2 |
| `single` | Valkey | 1,224 | 518 | 299 | 0.46, 5.37 | 6.84, 17.7 | 7.38, 21.9 |
| `single` | Lethe at `44a5fb1` | 349 | 708 | 2,159 | 1.06, 3.54 | 1.89, 8.74 | 3.25, 10.7 |
| `single` | Lethe at `44a5fb1` | 361 | 651 | 2,116 | 0.96, 3.32 | 1.62, 9.75 | 2.87, 11.1 |
| `single` | Lethe at `44a5fb1` | 479 | 522 | 1,566 | 0.74, 2.22 | 1.15, 5.43 | 2.04, 6.79 |
| `light` | Lethe | 406 | 905 | 1,560 | 0.20, 0.89 | 1.13, 56.6 | 3.35, 59.1 |
| `light` | Lethe | 451 | 836 | 1,381 | 0.18, 0.68 | 1.01, 28.8 | 3.00, 30.8 |
| `light` | Lethe | 518 | 746 | 1,185 | 0.16, 0.49 | 0.77, 1.81 | 2.44, 4.36 |
| `light` | Valkey | 264 | 2,370 | 1,418 | 0.30, 5.29 | 9.45, 27.0 | 14.3, 47.9 |
| `light` | Valkey | 350 | 1,749 | 1,108 | 0.20, 1.97 | 7.37, 15.7 | 10.1, 19.2 |
| `light` | Valkey | 381 | 1,596 | 1,031 | 0.18, 1.24 | 7.02, 15.1 | 9.14, 17.9 |
| `light` | PostgreSQL | 216 | 1,746 | 2,894 | 0.28, 1.20 | 2.07, 15.2 | 5.12, 18.9 |
| `light` | PostgreSQL | 269 | 1,414 | 2,302 | 0.23, 0.75 | 1.59, 14.5 | 4.08, 16.6 |
| `light` | PostgreSQL | 280 | 1,352 | 2,218 | 0.23, 0.67 | 1.45, 2.53 | 3.84, 6.37 |
| `light` | Lethe at `44a5fb1` | 267 | 916 | 2,830 | 0.21, 1.23 | 1.10, 4.03 | 3.56, 8.73 |
| `light` | Lethe at `44a5fb1` | 206 | 1,096 | 3,758 | 0.27, 1.49 | 1.49, 5.78 | 4.72, 11.1 |
| `light` | Lethe at `44a5fb1` | 250 | 940 | 3,053 | 0.22, 1.00 | 1.15, 3.81 | 3.71, 7.39 |
| `batch` | Lethe | 617 | 379 | 1,241 | 0.65, 4.00 | 1.61, 15.4 | 2.37, 17.1 |
| `batch` | Lethe | 917 | 340 | 751 | 0.57, 1.95 | 1.40, 8.39 | 2.05, 9.10 |
| `batch` | Lethe | 967 | 319 | 715 | 0.54, 1.67 | 1.25, 5.84 | 1.85, 6.63 |
| `batch` | Valkey | 697 | 922 | 512 | 0.55, 3.19 | 8.54, 16.7 | 9.35, 18.4 |
| `batch` | Valkey | 692 | 940 | 505 | 0.56, 3.96 | 8.47, 16.5 | 9.41, 18.0 |
| `batch` | Valkey | 723 | 909 | 475 | 0.56, 4.88 | 8.77, 17.5 | 9.87, 19.3 |
| `batch` | Lethe at `44a5fb1` | 389 | 401 | 2,173 | 0.83, 5.08 | 2.15, 14.8 | 3.19, 17.0 |
| `batch` | Lethe at `44a5fb1` | 438 | 464 | 1,819 | 1.02, 4.16 | 3.46, 18.1 | 4.63, 19.9 |
| `batch` | Lethe at `44a5fb1` | 446 | 367 | 1,876 | 0.68, 2.81 | 1.58, 9.41 | 2.42, 10.7 |

In `cold` the start took turns with `a3fb36b`. In each of its runs it refused some hundreds of calls as overloaded, though not in the measurement at the shape's rate.

| `cold` | Turns per CPU-s | Clients, servers, µs a turn | Read p50, p99, ms | Put p50, p99, ms | Turn p50, p99, ms | Disk reads a turn | KB read, written a turn | Files over live values | Highest turns/s within 10 ms |
|---|---|---|---|---|---|---|---|---|---|
| Lethe | 425 | 506, 1,848 | 1.17, 3.72 | 0.91, 2.83 | 2.26, 5.77 | 2.76 | 67, 49 | 1.56 | 3,940 |
| Lethe | 426 | 520, 1,829 | 1.23, 2.94 | 0.99, 2.54 | 2.40, 5.25 | 2.64 | 51, 34 | 1.56 | 2,401 |
| Lethe | 478 | 450, 1,640 | 1.06, 2.58 | 0.83, 2.48 | 2.06, 5.36 | 2.67 | 60, 44 | 1.56 | 4,286 |
| PostgreSQL | 183 | 1,323, 4,153 | 2.10, 7.66 | 1.61, 6.00 | 4.51, 13.1 | 31.1 | 697, 138 | 1.55 | 82 |
| PostgreSQL | 154† | 1,542, 4,942 | 2.58, 11.9 | 2.05, 8.38 | 5.57, 19.2 | 31.9 | 720, 149 | 1.55 | 986 |
| PostgreSQL | 190 | 1,260, 4,010 | 2.00, 6.90 | 1.51, 5.61 | 4.24, 11.8 | 32.0 | 747, 158 | 1.55 | 80 |
| Lethe at `44a5fb1` | 131 | 674, 6,966 | 2.15, 6.86 | 1.46, 136 | 4.32, 139 | 11.8 | 354, 216 | 1.43 | 641 |
| Lethe at `44a5fb1` | 167 | 564, 5,419 | 1.86, 5.82 | 1.22, 93.2 | 3.63, 96.7 | 10.9 | 223, 102 | 1.43 | 846 |
| Lethe at `44a5fb1` | 161 | 581, 5,647 | 1.88, 5.82 | 1.20, 102 | 3.63, 105 | 11.1 | 282, 152 | 1.43 | 872 |

Figures from different sittings must not be compared. With an earlier ruler the start scored 276, 392, 414 and 273 in the first four shapes, and 11 to 24% more in a second sitting.
In that one a first pass at the path of a call, `cf00df9`, gained only 6 to 20% over it, lost 11% on puts alone, and missed every floor.

## The first ruler: giving the peers their best

**Problem.** A ratio is only as honest as the peer's set-up, and the first ones were poor. Figures are turns per
CPU-second with read p99 within 10 ms, from single short runs on an idle machine, so only large gaps mean much.

| Valkey's writes | Result |
|---|---|
| Writes and `WAITAOF` in one pipeline | Puts took a second. It seems that a replica answers before its sync, and then not until its next heartbeat. |
| `WAITAOF` after the writes return, from 1, 3 or 8 connections | 2,490, 2,380, 1,090: the primary serves no reads while it syncs |
| One batch every 2, 4, 8 or 16 ms | 1,570, 2,500, **3,160**, 3,170 |
| 8 ms, and two connections for reads | 2,980 |

One primary uses one of the six cores, which would have flattered Lethe's rate. Three primaries reach three times
the rate within 10 ms, so they are measured too. PostgreSQL's pool sizes made no difference (510 against 530).

**What the cases found.** None of these showed in the standard turn.

- Search ran at a quarter of pgvector's speed: a seek and a copy for each embedding took 51%, and scalar sums 19%.
  One scan and AVX2 made it three to five times as fast. The sums stay in float64, in one fixed order, so that every
  machine gives the same score. Both systems now read each whole vector; twice pgvector probably needs small sketches.
- One owner with 10,000 rows just expired stalled every other owner for 4 s. It is better, and still a miss.
- Three times the peak rate got 0.4% of calls answered, until the client bounded its calls under way.

## Finishing the ruler

Figures from `326f1e6` on cannot be compared with earlier ones. All in this section are single runs on a **shared machine**, with 3 cores for the
servers and 2 for the clients. Other work used the same disk, and at times the same cores.

| Problem | Chosen | Tried or weighed |
|---|---|---|
| Clients touched new memory throughout. | Each worker litters through three collections, and then a different part of a fourth. Page faults fell to between 0.2 and 2 a turn. | Forced collections left 25 a turn, because the runtime then gives the pages back. |
| The driver cost 250 µs a turn in `fleet` and 183 in `single`. | A checksum in each value, calls sent by size and judged at the end, and a sleep of one system call: about 100 µs in both. | Comparing values with a megabyte of text, and the null store's copying from it, were 40% of the profile. Less text would let blocks compress. Goroutines kept for a turn's reads would hide what a deep client stack costs an application. |
| Gets skipped the older records of turns. | The judge deals the live ids out among the workers with each load. | All ids for every worker would be 48 copies. Ids from a worker's own lists are never old. |
| The past was loaded owner by owner, before an estimated deadline. | Sixteen rounds in the order of time, which catch up with the present. Twice as many records are alive, so that they outlast the write buffers. | Single puts are the truest, but take 20 s or more a run. |
| Valkey's rewrite falls outside a short run. | It is left out, in Valkey's favour. | Forcing one into 8 s would charge it for about a million puts. |
| Kernel threads' time was not counted. | It is reported beside the score, with the servers' cores taken whole. | Whole cores alone miss work on the core that takes the disk's interrupts. They can also read lower than the processes' clocks (835 against 948 µs); the cause was not found. |
| PostgreSQL's `cold` load took 303 s. | The loader had been given one connection, like a worker. It now has 64. | |

A process's count of bytes written can be far too high: a standby's receiver was charged 849 MB for about 3 MB of log, probably a whole large page of the
kernel's cache for each write. The device's count is the one to trust, on a quiet machine.

In `cold`, PostgreSQL's 48 connections take about half of the primary's memory. These settings were tried with 6,000 owners. None was better
by more than the noise, so the first stays.

| PostgreSQL | Servers, µs a turn | Disk reads a turn | Files over live values |
|---|---|---|---|
| Two readers a process, 48 MB of buffers | 2,689 | 22.4 | 1.6 |
| One reader | 2,812 | 22.0 | |
| One reader, 90 MB, `debug_io_direct=data` | 2,305 | 18.8 | |
| Two readers, 64 MB, direct | 2,735 | 24.9 | |
| An index that includes the values | 2,815 | 25.1 | 3.6 |
| That index, 64 MB, direct | 3,800 | 28.3 | 3.6 |

### The start for ten times as long

These are nodes of `44a5fb1`, with the ruler and client of `caeb52e`. In `concurrent`, ten measurements of 15 s in a row on one cluster gave these turns per CPU-second. Lethe's first two are its lowest, so a
short run did not flatter it; whether that is the load's aftermath or the other work is not known. Valkey's read p99 was over 10 ms in all ten, and Lethe's in none.

| System | In order |
|---|---|
| Lethe | 545, 598, 718, 651, 706, 682, 721, 723, 672, 625 |
| Valkey | 1,057, 1,010, 1,106, 993, 912, 919, 1,044, 975, 983, 865 |

## Slices

Equal builds had differed by up to 11% in separate runs, which hid every gain under that. The machine's speed drifts over tens of seconds: in one run
the same cluster did 890 turns per CPU-second in its warm-up, and 747 ten seconds later. Now all clusters of a run stay up, and take turns of one second.
Two equal builds then gave 747 and 768, and the clients of three builds, which were the same program, 407, 405 and 409 µs a turn.

- Slices would reward a server that puts work off into the pause. So its clock runs on until it is idle. That charges every system about 125 ms of idling for each slice.
- Pausing the idle clusters with a signal was not tried, since Lethe would hold elections afterwards.
- What the clock drives, such as expiry and PostgreSQL's vacuum, goes on in the pauses. It is not charged there, but can disturb the system whose turn it is.
- The probes for the highest rate do not alternate, since each depends on the last.
- `cold` was tried in slices, and that was wrong. The device then read 319 KB for each of Lethe's turns, of which its nodes had asked for 62: PostgreSQL was at its upkeep meanwhile. So there each system runs alone.

## Store version 5 against version 4

These are `compare`'s summaries of an earlier state. `new` and `lethe` are `223af68a`, `old` is `6314015` with its own client, `v` is Valkey, and `v3` is Valkey with three primaries.
A median is followed by its runs in order, and a figure's name by the median of the runs' ratios to the best peer. `busy` and `cold` ran once.
The output was cut as it was taken: whole turns' latency, whole cores, kernel threads, the files' size, and the separate runs of p50 and µs were not kept.

The ratio of the medians, which version 3's table used, would flatter `concurrent` (1.45 against 1.42) and `fleet` (1.49 against 1.39). No run was repeated or dropped, though the host was busy in two shapes.

| Shapes, in order | Wall, s | Host's CPU, s | Cores waiting for the host, s |
|---|---|---|---|
| `concurrent` | 596 | 2,704 | 1.42 |
| `single` | 230 | 543 | 99.43 |
| `fleet` | 242 | 740 | 145.55 |
| `light` | 214 | 487 | 0.33 |
| `batch`, `busy` | 331 | 1,127 | 0.68 |
| `cold` | 175 | 923 | 0.47 |

```text
== concurrent
turns per CPU-s (1.42) old 888 (875 935 888) new 1157 (1113 1158 1157) v 800 (800 812 791) v3 635 (635 643 631)
clients' µs a turn old 384 new 355 v 783 v3 856
servers' µs a turn old 742 new 520 v 470 v3 715
read p50, ms old 0.60 new 0.54 v 0.50 v3 0.48
read p99, ms old 1.64 (1.67 1.53 1.64) new 1.88 (2.95 1.88 1.47) v 2.52 (2.30 2.62 2.52) v3 2.12 (2.12 2.06 2.13)
put p50, ms old 1.01 new 4.54 v 8.18 v3 7.76
put p99, ms old 3.65 (4.46 3.65 3.12) new 9.41 (9.49 9.41 9.02) v 15.21 (14.70 15.34 15.21) v3 17.04 (17.09 16.83 17.04)
rate: turns/s with read p99 within 10 ms (1.33) old 12949 (12351 13180 12949) new 16654 (12834 18220 16654) v 6656 (5957 7101 6656) v3 12554 (11204 13294 12554)
puts: calls per CPU-s at peak (0.44) old 5479 (5479 5735 5456) new 8978 (7693 8978 9686) v 20294 (19541 20294 21906) v3 13478 (11545 13478 13897)
puts: calls/s at peak (0.64) old 35779 (35779 38612 33959) new 70098 (56919 70098 75059) v 65300 (63238 65300 71909) v3 110391 (93401 110391 111249)
concurrent: lethe / best peer: 1.42

== single
turns per CPU-s (0.92) old 814 (822 0.00 814) new 1111 (1151 0.00 1111) v 1208 (1219 776 1208)
clients' µs a turn old 497 new 417 v 520
servers' µs a turn old 738 new 483 v 308
read p50, ms old 0.61 new 0.58 v 0.45
read p99, ms old 1.76 (1.70 79.55 1.76) new 1.92 (1.78 32.73 1.92) v 1.69 (1.55 84.86 1.69)
put p50, ms old 1.02 new 4.65 v 6.55
put p99, ms old 3.77 (3.48 95.30 3.77) new 9.28 (9.28 45.31 9.26) v 10.88 (10.84 109 10.88)
single: lethe / best peer: 0.92

== fleet
turns per CPU-s (1.39) old 526 (299 588 526) new 620 (306 641 620) v 417 (300 462 417)
clients' µs a turn old 778 new 747 v 1666
servers' µs a turn old 1125 new 865 v 733
read p50, ms old 0.22 new 0.21 v 0.22
read p99, ms old 1.25 (8.24 1.04 1.25) new 0.95 (8.05 0.91 0.95) v 1.84 (13.00 1.66 1.84)
put p50, ms old 1.17 new 4.20 v 7.17
put p99, ms old 4.42 (23.61 3.50 4.42) new 9.52 (31.82 9.12 9.52) v 13.42 (43.84 13.17 13.42)
fleet: lethe / best peer: 1.39

== light
turns per CPU-s (1.25) old 418 (418 448 405) new 444 (444 448 433) v 353 (353 366 346)
clients' µs a turn old 838 new 858 v 1679
servers' µs a turn old 1556 new 1394 v 1145
read p50, ms old 0.19 new 0.20 v 0.19
read p99, ms old 0.78 (0.78 0.70 0.85) new 0.78 (0.80 0.75 0.78) v 1.42 (1.42 1.41 1.52)
put p50, ms old 1.01 new 1.16 v 7.08
put p99, ms old 2.36 (2.36 2.12 2.76) new 8.20 (8.20 7.76 8.86) v 14.80 (14.60 15.63 14.80)
light: lethe / best peer: 1.25

== batch
turns per CPU-s (1.48) old 944 (944 953 813) new 1150 (1150 1230 889) v 777 (777 784 707)
clients' µs a turn old 327 new 328 v 827
servers' µs a turn old 733 new 542 v 466
read p50, ms old 0.52 new 0.55 v 0.47
read p99, ms old 1.82 (1.82 1.59 2.18) new 2.18 (2.18 1.38 3.34) v 2.41 (2.39 2.41 2.81)
put p50, ms old 1.00 new 4.73 v 8.32
put p99, ms old 4.08 (4.18 3.26 4.08) new 9.39 (9.39 8.88 10.43) v 15.50 (15.10 15.64 15.50)
batch: lethe / best peer: 1.48

== busy
turns/s lethe 9871 v 4403 v3 8008
turns per CPU-s (1.07) lethe 1414 (1414) v 1322 (1322) v3 1303 (1303)
clients' µs a turn lethe 315 v 520 v3 495
servers' µs a turn lethe 392 v 237 v3 272
read p50, ms lethe 0.79 v 1.44 v3 1.28
read p99, ms lethe 3.34 (3.34) v 44.73 (44.73) v3 6.97 (6.97)
put p50, ms lethe 3.94 v 9.28 v3 8.92
put p99, ms lethe 11.90 (11.90) v 33.34 (33.34) v3 21.44 (21.44)
busy: lethe / best peer: 1.07

== cold
turns per CPU-s (2.20) lethe 407 (407) postgres 185 (185)
clients' µs a turn lethe 513 postgres 1289
servers' µs a turn lethe 1945 postgres 4117
read p50, ms lethe 1.53 postgres 2.06
read p99, ms lethe 5.57 (5.57) postgres 6.08 (6.08)
put p50, ms lethe 1.14 postgres 1.32
put p99, ms lethe 8.17 (8.17) postgres 4.32 (4.32)
disk reads a turn lethe 3.15 postgres 34.12
KB read a turn lethe 66.06 postgres 535
KB written a turn lethe 31.05 postgres 892
memory: largest node's peak, MiB lethe 123 (123)
memory: share of --memory-mb lethe 0.85
cold: lethe / best peer: 2.20
```

## Store version 5 at f5f164b7

These are the summaries behind [Performance](../docs/performance.md#figures), with `--duration 5s`, Valkey 9.1.0 and PostgreSQL 18.6. The names are as above, and each system is followed by its runs in order.
No run was repeated or dropped, and none reported a wrong answer or a failed call. There was no time for `6314015`, so only ratios to the peers can be compared with the section above.

`cold` ran for 5 s, not 15 as above, and that was too short: Lethe's servers took 1,255 to 2,445 µs a turn, in step with the bytes that they wrote. The median meets the floor of 3,
but the means do not: 5,932 µs a turn over 2,214 is 2.68. Upkeep is a real cost, so only a longer run can settle it.

| Shapes, in order | Wall, s | Host's CPU, s | Cores waiting for the host, s |
|---|---|---|---|
| `cold` | 513 | 2,581 | 1.91 |
| `concurrent` | 406 | 1,767 | 1.15 |
| `light` | 124 | 250 | 0.64 |
| `batch` | 145 | 345 | 43.42 |
| `fleet` | 139 | 386 | 9.94 |
| `single`, `busy` | 233 | 809 | 24.24 |

```text
== cold
turns per CPU-s (3.14) lethe (570 518 338) postgres (181 160 165)
clients' µs a turn lethe (501 473 511) postgres (1300 1481 1326)
servers' µs a turn lethe (1255 1457 2445) postgres (4213 4751 4725)
read p50, ms lethe (0.98 0.91 1.08) postgres (2.12 2.48 2.18)
read p99, ms lethe (3.00 3.66 4.64) postgres (7.74 8.89 10.97)
put p50, ms lethe (4.74 1.49 1.69) postgres (1.36 1.63 1.42)
put p99, ms lethe (8.34 9.10 10.14) postgres (4.87 6.63 6.40)
servers' whole cores, µs a turn lethe (1342 1537 2561) postgres (4761 5379 5282)
all kernel threads, µs a turn lethe (113 148 184) postgres (183 202 201)
disk reads a turn lethe (2.78 2.89 7.70) postgres (30.66 30.66 31.74)
KB read a turn lethe (59.95 81.30 161) postgres (1057 961 1233)
KB read a turn, whole device lethe (59.95 81.30 161) postgres (1057 961 1245)
KB written a turn lethe (25.93 45.16 120) postgres (108 155 112)
KB written a turn, whole device lethe (29.99 50.18 127) postgres (103 104 104)
files over live values lethe (1.72 1.71 1.70) postgres (1.54 1.54 1.54)
live values over memory lethe (10.16 10.15 10.16) postgres (10.14 10.14 10.13)
memory: largest node's peak, MiB lethe (123 117 116)
memory: share of --memory-mb lethe (0.86 0.81 0.81)

== concurrent
turns per CPU-s (1.47) lethe (1011 1183 1042) v (709 793 711) v3 (586 617 573)
clients' µs a turn lethe (429 384 429) v (891 796 897) v3 (947 892 958)
servers' µs a turn lethe (560 462 531) v (520 465 509) v3 (761 729 787)
read p50, ms lethe (0.62 0.53 0.60) v (0.61 0.52 0.60) v3 (0.56 0.50 0.56)
read p99, ms lethe (1.74 1.50 1.65) v (2.75 2.65 2.83) v3 (2.51 2.12 2.44)
put p50, ms lethe (5.16 4.59 4.89) v (8.28 8.15 8.29) v3 (7.92 7.68 7.83)
put p99, ms lethe (9.22 8.94 9.01) v (15.05 15.33 15.32) v3 (17.86 17.02 18.02)
servers' whole cores, µs a turn lethe (653 533 609) v (655 572 635) v3 (884 843 911)
all kernel threads, µs a turn lethe (38.38 33.68 38.58) v (46.54 41.67 48.24) v3 (72.55 69.11 76.88)
rate: turns/s with read p99 within 10 ms (1.53) lethe (16773 15677 15705) v (7199 4684 5911) v3 (9273 10273 14001)
puts: calls per CPU-s at peak (0.47) lethe (9515 9904 9590) v (20104 20527 21272) v3 (11780 14272 14065)
puts: calls/s at peak (0.64) lethe (71967 74445 68299) v (64963 66355 63896) v3 (90512 116431 109273)

== light
turns per CPU-s (1.31) lethe (431 481 451) v (353 366 332)
clients' µs a turn lethe (877 854 925) v (1722 1624 1813)
servers' µs a turn lethe (1445 1226 1294) v (1110 1106 1200)
read p50, ms lethe (0.19 0.18 0.20) v (0.18 0.18 0.20)
read p99, ms lethe (0.71 0.63 0.89) v (1.40 1.29 1.66)
put p50, ms lethe (1.04 4.47 4.97) v (7.13 7.03 7.22)
put p99, ms lethe (4.06 8.17 8.49) v (16.96 15.79 15.30)
servers' whole cores, µs a turn lethe (1560 1340 1432) v (1381 1356 1459)
all kernel threads, µs a turn lethe (175 109 94.08) v (84.45 84.03 84.96)

== batch
turns per CPU-s (1.55) lethe (1083 962 947) v (701 618 612)
clients' µs a turn lethe (375 419 427) v (921 1055 1061)
servers' µs a turn lethe (548 620 629) v (505 564 574)
read p50, ms lethe (0.55 0.64 0.65) v (0.54 0.70 0.69)
read p99, ms lethe (1.89 2.07 2.80) v (2.47 3.82 3.44)
put p50, ms lethe (5.16 5.41 5.53) v (8.37 8.94 8.81)
put p99, ms lethe (9.13 10.34 9.94) v (15.35 17.42 16.70)
servers' whole cores, µs a turn lethe (597 683 689) v (596 673 687)
all kernel threads, µs a turn lethe (37.99 44.21 43.89) v (47.05 48.91 50.34)

== fleet
turns per CPU-s (1.46) lethe (692 580 568) v (441 417 390)
clients' µs a turn lethe (697 817 831) v (1567 1652 1785)
servers' µs a turn lethe (749 908 931) v (703 747 779)
read p50, ms lethe (0.19 0.23 0.24) v (0.21 0.23 0.24)
read p99, ms lethe (0.84 1.32 1.12) v (1.77 2.06 2.13)
put p50, ms lethe (4.80 5.06 4.95) v (7.13 7.33 7.23)
put p99, ms lethe (9.44 9.85 10.54) v (13.17 13.86 13.70)
servers' whole cores, µs a turn lethe (793 965 992) v (801 858 892)
all kernel threads, µs a turn lethe (32.99 44.63 49.62) v (46.12 47.18 51.26)

== single
turns per CPU-s (0.91) lethe (1169 840 1024) v (1176 949 1124)
clients' µs a turn lethe (428 594 480) v (537 667 553)
servers' µs a turn lethe (428 596 497) v (313 387 336)
read p50, ms lethe (0.53 0.78 0.59) v (0.46 0.64 0.49)
read p99, ms lethe (1.42 2.49 1.62) v (1.65 2.44 1.77)
put p50, ms lethe (4.63 5.36 4.73) v (6.55 7.39 6.70)
put p99, ms lethe (8.66 10.06 8.87) v (10.88 11.60 10.91)
servers' whole cores, µs a turn lethe (463 633 537) v (373 460 396)
all kernel threads, µs a turn lethe (34.21 43.41 41.23) v (23.71 30.32 26.66)

== busy
turns/s lethe (11770) v (4169) v3 (9684)
turns per CPU-s (1.08) lethe (1562) v (1309) v3 (1452)
clients' µs a turn lethe (302) v (522) v3 (440)
servers' µs a turn lethe (339) v (242) v3 (248)
read p50, ms lethe (0.94) v (1.17) v3 (1.46)
read p99, ms lethe (4.67) v (14.55) v3 (6.70)
put p50, ms lethe (6.05) v (8.97) v3 (8.92)
put p99, ms lethe (27.42) v (24.98) v3 (20.30)
servers' whole cores, µs a turn lethe (353) v (278) v3 (266)
all kernel threads, µs a turn lethe (11.55) v (13.70) v3 (18.47)
```

## The other shapes, cases and peers

| Shape | Processes | A turn's nine reads | Turns a second | Data |
|---|---|---|---|---|
| `single` | 1 | At once | 1,000 | As in `concurrent` |
| `light` | 20 | One after another | 333 | As in `concurrent` |
| `batch` | 48 | As one request | 1,000 | As in `concurrent` |
| `busy` | 16 | At once | 70% of each system's highest | As in `concurrent` |
| `churn` | 16 | None: a turn is one put | 15,000 | 500 owners and 1.4 million records |

Each command takes `--systems lethe`. Cases can share a run, as in `--case idle,change,memory,restart`.

| Command | Measures |
|---|---|
| `compare --shape concurrent --case change` | Turns per CPU-second and read p99 during a rollout, a re-key and 100 erases a second, against quiet |
| `compare --shape concurrent --case expiry` | List p99 and put latency in the minute in which a million unread rows expire, against quiet |
| `compare --shape churn --case turn` | The servers' CPU for a put on each replica, with expiry, write-back and compaction |
| `compare --shape concurrent --case restart` | The time from killing all nodes, with full write buffers, until every shard has served a put and a list. Their files stay in the kernel's cache. |
| `compare --shape concurrent --case idle` | A loaded node's share of a core, with one silent client and nothing expiring |
| `compare --shape concurrent --case rate,puts,memory` | The largest node's peak resident memory since its start, against `--memory-mb` |
| `compare --shape cold --owners 117000` | `cold` with 70 times more data than memory. It needs about 65 GB of disk. |

A write is acknowledged once two of three replicas have synced it. The last column follows from each system's design and these settings, and was not tested.

| Peer | Configuration | Does not give |
|---|---|---|
| `valkey`: Valkey 9.1, valkey-go | Whole records in a sorted set for each namespace, which each put trims of expired ones. `appendfsync always`. Reads are pipelined on one raw socket. All processes send their writes at the same instants, every 8 ms, behind one `WAITAOF 1 1`. | Consensus, failover or fenced reads. A write can be read before it is replicated. The client tests deadlines. |
| `valkey-sharded` | The same, with owners spread over three primaries, each with two replicas | The same |
| `postgres`: PostgreSQL 18, pgx, pgvector 0.8 | Raw sockets and prepared statements. Reads that are under way together go as one pipeline. `ANY 1` of two standbys, with a commit delay of 2 ms from 1,000 turns a second, and of 5 ms where memory is short. Buffers are 4 GB, or a quarter of the memory limit. Expired rows are deleted every second. One vacuum falls in each measurement, and skips the indexes where memory is short. Spread checkpoints follow each other, at least 30 s apart. | Failover or fenced reads. Only the primary serves reads. |
| `etcd`: 3.7.5 | Linearizable reads from all members, one lease for each second's puts, `GOGC=400` | Exact expiry: here the client tests deadlines. Old revisions stay readable until compaction. |
| `mongodb`: 8.3 | `w=majority`, `j=true`, majority reads, a clustered `_id`, a TTL index and a filter | Linearizable lists, or fenced reads |

The peers are also spared revisions, erase epochs and request ids: a record's key is its rank, so one index serves lists and gets.
Every driver takes replies as raw as its client allows. A raw socket makes its system calls without telling Go's scheduler, as Lethe's client does.
The peers' puts wait for each other, and so do those of `lethe-unhurried`.

Every system's clients have `GOGC=400`, a 32 MB heap and, where there are several, `GOMAXPROCS=1`. For `etcd`, build `go.etcd.io/etcd/server/v3` in the module of `compare`.
In `day`, two things count against Lethe: its purge also clears what the load left, and the short day multiplies a chore's fixed cost for each shard.
