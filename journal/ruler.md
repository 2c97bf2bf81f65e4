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
  connections were closed. Its load alone took 303 s on that machine, so `cold` misses the aim of ten minutes.
- Autovacuum and timed checkpoints could miss a measurement, so the driver starts them. A commit delay of 0, 2 and 5 ms gave 562, 630 and 605 turns per
  CPU-second, in single runs on a busy machine. Turning off valkey-go's pipelining changed nothing beyond the noise.

## The start

`compare --shape NAME --systems lethe,valkey,postgres,null --duration 10s`, at commit `44a5fb1`, built with `CGO_ENABLED=0`,
on a 32-vCPU virtual machine (AMD EPYC), on loopback. Two shapes ran at a time, each on 16 cores of its own, and shared the disk.
Every call at a shape's rate was answered, and no answer was wrong. Lethe reached 0.77 of Valkey in `fleet`, 0.58 in `concurrent`, 0.38 in `single` and 0.80 in `light`.
Each system's runs are in order. A zero is a run whose read p99 was over 10 ms. A shape took seven minutes.

| Shape | System | Turns per CPU-s | Clients, µs a turn | Servers, µs a turn | Read p50, p99, ms | Put p50, p99, ms | Turn p50, p99, ms | Highest turns/s within 10 ms |
|---|---|---|---|---|---|---|---|---|
| `fleet` | Lethe | 255 | 1,584 | 2,335 | 0.36, 1.72 | 2.17, 9.86 | 6.16, 16.48 | 3,965 |
| `fleet` | Lethe | 276 | 1,244 | 2,383 | 0.28, 1.41 | 2.06, 9.98 | 5.29, 14.85 | 6,292 |
| `fleet` | Lethe | 293 | 1,255 | 2,157 | 0.29, 1.47 | 1.88, 9.17 | 5.25, 14.40 | 5,736 |
| `fleet` | Valkey | 361 | 2,018 | 750 | 0.27, 2.24 | 7.21, 13.47 | 11.08, 18.72 | 2,675 |
| `fleet` | Valkey | 359 | 2,031 | 758 | 0.28, 2.28 | 7.22, 13.82 | 11.25, 21.21 | 3,102 |
| `fleet` | Valkey | 358 | 2,021 | 770 | 0.27, 2.31 | 7.17, 13.75 | 11.17, 20.13 | 2,814 |
| `fleet` | PostgreSQL | 262 | 1,872 | 1,951 | 0.30, 0.87 | 3.65, 6.01 | 6.70, 9.97 | 3,731 |
| `fleet` | PostgreSQL | 238 | 2,051 | 2,149 | 0.35, 1.05 | 3.95, 7.44 | 7.37, 12.60 | 3,623 |
| `fleet` | PostgreSQL | 184 | 2,726 | 2,698 | 0.42, 5.63 | 4.39, 61.66 | 9.14, 109.00 | 2,356 |
| `fleet` | Null | 3,518 | 284 | 0 | 0.01, 0.20 | 0.01, 0.06 | 0.23, 0.46 |  |
| `concurrent` | Lethe | 361 | 1,038 | 1,729 | 1.22, 4.59 | 2.17, 12.81 | 3.78, 15.54 | 5,519 |
| `concurrent` | Lethe | 392 | 754 | 1,798 | 0.91, 2.80 | 2.16, 9.39 | 3.33, 10.84 | 4,484 |
| `concurrent` | Lethe | 410 | 739 | 1,702 | 0.88, 2.82 | 1.63, 8.19 | 2.75, 9.62 | 5,060 |
| `concurrent` | Valkey | 752 | 889 | 441 | 0.58, 2.48 | 8.20, 14.99 | 8.95, 15.97 | 5,571 |
| `concurrent` | Valkey | 677 | 988 | 490 | 0.68, 2.87 | 8.26, 15.05 | 9.20, 16.23 | 4,635 |
| `concurrent` | Valkey | 634 | 1,065 | 512 | 0.74, 3.06 | 8.48, 15.49 | 9.54, 16.88 | 5,053 |
| `concurrent` | PostgreSQL | 297 | 1,530 | 1,842 | 1.20, 3.24 | 3.57, 6.55 | 5.40, 8.94 | 3,269 |
| `concurrent` | PostgreSQL | 277 | 1,610 | 1,995 | 1.30, 3.71 | 3.78, 10.15 | 5.78, 12.82 | 2,249 |
| `concurrent` | PostgreSQL | 0 | 2,146 | 2,447 | 1.71, 17.25 | 4.16, 41.95 | 6.82, 57.38 | 903 |
| `concurrent` | Null | 3,619 | 276 | 0 | 0.20, 0.43 | 0.01, 0.06 | 0.25, 0.50 |  |
| `single` | Lethe | 414 | 705 | 1,712 | 0.72, 3.48 | 1.62, 8.21 | 2.59, 9.50 | 6,060 |
| `single` | Lethe | 389 | 673 | 1,901 | 0.68, 2.69 | 1.48, 8.07 | 2.38, 9.26 | 6,225 |
| `single` | Lethe | 433 | 671 | 1,640 | 0.69, 2.73 | 2.05, 9.21 | 3.03, 10.70 | 7,203 |
| `single` | Valkey | 1,099 | 582 | 328 | 0.50, 1.83 | 6.77, 11.20 | 7.31, 11.98 | 4,987 |
| `single` | Valkey | 1,080 | 606 | 320 | 0.50, 1.87 | 6.81, 11.11 | 7.34, 11.83 | 5,610 |
| `single` | Valkey | 1,109 | 582 | 321 | 0.48, 1.78 | 6.75, 11.00 | 7.25, 11.68 | 5,042 |
| `single` | PostgreSQL | 328 | 1,238 | 1,809 | 0.60, 1.58 | 3.74, 113.00 | 4.56, 115.00 | 4,092 |
| `single` | PostgreSQL | 347 | 1,145 | 1,733 | 0.54, 1.30 | 3.53, 5.99 | 4.28, 8.06 | 5,112 |
| `single` | PostgreSQL | 354 | 1,138 | 1,691 | 0.53, 1.20 | 3.51, 54.14 | 4.22, 55.68 | 4,687 |
| `single` | Null | 4,467 | 224 | 0 | 0.12, 0.60 | 0.01, 0.04 | 0.16, 0.64 |  |
| `light` | Lethe | 280 | 1,144 | 2,429 | 0.21, 1.43 | 1.15, 4.20 | 3.81, 8.67 | 4,007 |
| `light` | Lethe | 273 | 1,161 | 2,509 | 0.21, 1.41 | 1.18, 4.12 | 3.89, 8.02 | 9,044 |
| `light` | Lethe | 267 | 1,163 | 2,577 | 0.22, 0.99 | 1.19, 4.30 | 3.58, 7.97 | 9,361 |
| `light` | Valkey | 340 | 1,843 | 1,097 | 0.20, 1.76 | 7.07, 15.14 | 9.98, 18.80 | 3,046 |
| `light` | Valkey | 359 | 1,762 | 1,025 | 0.19, 1.37 | 6.98, 14.36 | 9.21, 17.04 | 5,561 |
| `light` | Valkey | 343 | 1,823 | 1,090 | 0.20, 1.49 | 7.00, 14.80 | 9.60, 17.70 | 5,517 |
| `light` | PostgreSQL | 230 | 1,815 | 2,540 | 0.26, 1.52 | 1.79, 3.56 | 4.90, 7.64 | 3,775 |
| `light` | PostgreSQL | 239 | 1,734 | 2,448 | 0.25, 0.77 | 1.64, 4.01 | 4.26, 7.54 | 4,469 |
| `light` | PostgreSQL | 244 | 1,707 | 2,399 | 0.25, 0.74 | 1.65, 3.01 | 4.24, 6.52 | 4,483 |
| `light` | Null | 3,370 | 297 | 0 | 0.01, 1.10 | 0.01, 0.06 | 0.38, 1.74 |  |

At these rates a client may not reach its first collection in a run, so it pays page faults that a long-lived process would not.

**Missing:** `cold`, `batch`, and a run ten times as long on a quiet machine. On a busy one, eleven measurements of 15 s in a row in `concurrent` showed no drift in
Lethe (445, 473, 511, 477, 457, 510, 418, 432, 478, 536, 433 turns per CPU-second). Valkey gave 696, 675, 664, 616, 583, 602, 649, 628, 661, 635 and 622, five of them with read p99 over 10 ms.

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
