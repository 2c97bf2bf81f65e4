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

At these rates a client did not reach its first collection in a run, so it paid page faults that a long-lived process would not.

`cold` and a longer run were [taken later](#the-start-in-cold-and-for-ten-times-as-long). On a busy machine, eleven measurements of 15 s in a row in `concurrent` showed no drift in
Lethe (445, 473, 511, 477, 457, 510, 418, 432, 478, 536, 433 turns per CPU-second). Valkey gave 696, 675, 664, 616, 583, 602, 649, 628, 661, 635 and 622, five of them with read p99 over 10 ms.

## After the new path of a call

Commits `44a5fb1` and `cf00df9` took turns three times on a quiet machine, each with its own `compare`, as [Performance](../docs/performance.md#figures) describes.
Each system's runs are in order. † marks a read p99 over 10 ms. With that run as zero, Valkey's median in `concurrent` would be 591, and Lethe's ratio 0.88 instead of 0.70.

| Median | `44a5fb1` | `cf00df9` | Ratio | Outside the old runs' range? |
|---|---|---|---|---|
| `fleet`, turns per CPU-s | 306 | 336 | 1.10 | No |
| `concurrent` | 488 | 518 | 1.06 | No |
| `single` | 481 | 579 | 1.20 | Yes |
| `light` | 302 | 327 | 1.08 | Yes, but 3% of it is the kernel worker that is not counted |
| `batch` | 482 | 554 | 1.15 | Yes |
| Highest turns/s within 10 ms | 10,619 (9,185; 11,304; 10,619) | 11,106 | 1.05 | No |
| Puts only, per CPU-s | 4,934 (4,934; 4,402; 5,407) | 4,410 | **0.89** | No, but lower in each of the three pairs |
| Puts only, a second | 33,557 (33,557; 29,754; 37,463) | 30,415 | **0.91** | No, but lower in each of the three pairs |

The same old commit scored 11 to 24% more here than at the start, so figures from different sittings must not be compared. The gain is nearly all the servers'.
The median turn got slower in `batch` (2.84 to 3.48 ms) and `concurrent` (2.57 to 2.78 ms).

| Shape | System | Turns per CPU-s | Clients, µs a turn | Servers, µs a turn | Read p50, p99, ms | Put p50, p99, ms | Turn p50, p99, ms |
|---|---|---|---|---|---|---|---|
| `fleet` | Lethe | 328 | 1,108 | 1,939 | 0.25, 1.18 | 1.27, 8.61 | 4.06, 13.01 |
| `fleet` | Lethe | 336 | 1,090 | 1,883 | 0.24, 1.20 | 1.43, 7.98 | 4.28, 11.78 |
| `fleet` | Lethe | 396 | 995 | 1,529 | 0.22, 0.99 | 1.11, 7.66 | 3.56, 11.11 |
| `fleet` | Lethe with TLS | 344 | 1,120 | 1,789 | 0.27, 1.29 | 2.31, 8.79 | 5.31, 13.66 |
| `fleet` | Lethe with TLS | 341 | 1,171 | 1,758 | 0.28, 1.18 | 1.52, 8.10 | 4.66, 11.87 |
| `fleet` | Lethe with TLS | 348 | 1,105 | 1,766 | 0.26, 1.15 | 1.78, 8.46 | 4.75, 12.76 |
| `fleet` | Valkey | 415 | 1,727 | 682 | 0.23, 2.25 | 7.17, 19.04 | 10.46, 53.05 |
| `fleet` | Valkey | 437 | 1,631 | 657 | 0.22, 1.78 | 7.11, 13.86 | 10.12, 46.40 |
| `fleet` | Valkey | 429 | 1,652 | 682 | 0.22, 1.84 | 7.14, 12.81 | 10.23, 16.23 |
| `fleet` | PostgreSQL | 297 | 1,705 | 1,666 | 0.27, 0.76 | 3.41, 17.74 | 6.05, 20.77 |
| `fleet` | PostgreSQL | 311 | 1,634 | 1,584 | 0.26, 0.72 | 3.26, 6.62 | 5.80, 10.20 |
| `fleet` | PostgreSQL | 313 | 1,648 | 1,546 | 0.26, 0.73 | 3.48, 94.97 | 6.03, 97.41 |
| `fleet` | Lethe at `44a5fb1` | 264 | 1,415 | 2,377 | 0.31, 1.46 | 1.46, 9.61 | 4.96, 17.10 |
| `fleet` | Lethe at `44a5fb1` | 306 | 1,115 | 2,152 | 0.26, 1.37 | 1.52, 12.26 | 4.51, 16.61 |
| `fleet` | Lethe at `44a5fb1` | 346 | 1,011 | 1,882 | 0.22, 1.12 | 1.54, 7.79 | 4.17, 11.60 |
| `concurrent` | Lethe | 583 | 592 | 1,124 | 0.70, 2.46 | 1.83, 8.93 | 2.78, 10.16 |
| `concurrent` | Lethe | 518 | 592 | 1,337 | 0.69, 2.73 | 1.87, 9.43 | 2.81, 10.77 |
| `concurrent` | Lethe | 513 | 613 | 1,336 | 0.72, 2.45 | 1.59, 8.46 | 2.56, 9.64 |
| `concurrent` | Valkey | 591 | 1,173 | 520 | 1.01, 4.02 | 8.55, 16.34 | 10.07, 18.46 |
| `concurrent` | Valkey | 765† | 877 | 431 | 0.66, 31.98 | 8.81, 61.50 | 10.17, 78.97 |
| `concurrent` | Valkey | 745 | 893 | 449 | 0.62, 5.68 | 8.49, 18.13 | 9.59, 19.79 |
| `concurrent` | Valkey, three primaries | 557 | 1,028 | 766 | 0.68, 9.85 | 9.07, 26.85 | 10.46, 30.94 |
| `concurrent` | Valkey, three primaries | 585† | 986 | 723 | 0.65, 11.18 | 8.93, 27.84 | 10.21, 33.34 |
| `concurrent` | Valkey, three primaries | 582 | 987 | 732 | 0.66, 9.97 | 8.91, 30.43 | 10.21, 39.26 |
| `concurrent` | PostgreSQL | 352 | 1,327 | 1,513 | 0.99, 2.56 | 3.30, 18.77 | 4.83, 21.30 |
| `concurrent` | PostgreSQL | 327 | 1,431 | 1,631 | 1.09, 2.91 | 3.58, 102.00 | 5.24, 104.00 |
| `concurrent` | PostgreSQL | 347 | 1,349 | 1,530 | 1.00, 2.60 | 3.23, 7.91 | 4.79, 9.70 |
| `concurrent` | Lethe at `44a5fb1` | 444 | 819 | 1,431 | 0.95, 3.82 | 2.60, 13.92 | 3.84, 16.22 |
| `concurrent` | Lethe at `44a5fb1` | 488 | 606 | 1,441 | 0.70, 2.22 | 1.32, 7.90 | 2.23, 9.02 |
| `concurrent` | Lethe at `44a5fb1` | 526 | 575 | 1,326 | 0.66, 2.21 | 1.66, 17.97 | 2.57, 18.83 |
| `single` | Lethe | 579 | 612 | 1,115 | 0.61, 2.25 | 1.42, 8.05 | 2.26, 9.03 |
| `single` | Lethe | 547 | 623 | 1,204 | 0.64, 2.55 | 1.84, 9.75 | 2.75, 11.10 |
| `single` | Lethe | 639 | 543 | 1,021 | 0.54, 1.90 | 1.41, 7.15 | 2.22, 8.33 |
| `single` | Valkey | 1,139 | 567 | 311 | 0.47, 1.74 | 6.69, 11.03 | 7.19, 11.70 |
| `single` | Valkey | 1,135 | 585 | 296 | 0.47, 1.65 | 6.44, 10.92 | 6.96, 11.71 |
| `single` | Valkey | 1,217 | 538 | 283 | 0.44, 1.76 | 6.56, 10.94 | 7.06, 11.65 |
| `single` | PostgreSQL | 386 | 1,073 | 1,521 | 0.49, 1.10 | 3.28, 5.13 | 3.94, 6.33 |
| `single` | PostgreSQL | 391 | 1,087 | 1,468 | 0.49, 1.05 | 3.34, 61.50 | 4.01, 62.02 |
| `single` | PostgreSQL | 405 | 1,054 | 1,413 | 0.47, 0.98 | 3.14, 5.04 | 3.78, 5.97 |
| `single` | Lethe at `44a5fb1` | 459 | 631 | 1,548 | 0.65, 3.06 | 2.11, 10.38 | 3.02, 12.27 |
| `single` | Lethe at `44a5fb1` | 481 | 663 | 1,415 | 0.66, 2.42 | 1.71, 9.13 | 2.60, 10.19 |
| `single` | Lethe at `44a5fb1` | 489 | 564 | 1,481 | 0.56, 2.36 | 1.21, 8.44 | 1.93, 9.32 |
| `light` | Lethe | 327 | 1,070 | 1,988 | 0.20, 0.84 | 0.95, 3.15 | 3.10, 6.53 |
| `light` | Lethe | 307 | 1,145 | 2,108 | 0.21, 0.90 | 1.04, 4.00 | 3.36, 7.45 |
| `light` | Lethe | 343 | 1,039 | 1,877 | 0.19, 0.83 | 0.93, 3.58 | 2.98, 7.72 |
| `light` | Valkey | 342 | 1,835 | 1,091 | 0.20, 1.62 | 7.13, 17.61 | 9.72, 21.25 |
| `light` | Valkey | 335 | 1,889 | 1,095 | 0.21, 1.52 | 7.06, 16.50 | 9.69, 20.29 |
| `light` | Valkey | 357 | 1,758 | 1,047 | 0.19, 1.27 | 6.89, 15.13 | 9.20, 18.13 |
| `light` | Lethe at `44a5fb1` | 304 | 1,040 | 2,251 | 0.19, 0.81 | 1.00, 12.52 | 3.11, 15.74 |
| `light` | Lethe at `44a5fb1` | 276 | 1,141 | 2,485 | 0.21, 0.96 | 1.14, 4.13 | 3.48, 8.24 |
| `light` | Lethe at `44a5fb1` | 302 | 1,064 | 2,242 | 0.20, 0.84 | 1.14, 14.15 | 3.43, 16.20 |
| `batch` | Lethe | 519 | 612 | 1,313 | 0.68, 3.31 | 2.66, 10.72 | 3.48, 12.26 |
| `batch` | Lethe | 574 | 634 | 1,107 | 0.72, 3.08 | 3.77, 11.41 | 4.60, 12.65 |
| `batch` | Lethe | 554 | 558 | 1,247 | 0.60, 2.75 | 2.00, 12.10 | 2.77, 13.02 |
| `batch` | Valkey | 687 | 983 | 473 | 0.55, 2.79 | 8.48, 15.57 | 9.25, 16.53 |
| `batch` | Valkey | 702 | 965 | 460 | 0.55, 6.50 | 8.58, 17.41 | 9.44, 24.34 |
| `batch` | Valkey | 684 | 984 | 479 | 0.56, 3.11 | 8.51, 16.09 | 9.33, 17.97 |
| `batch` | Lethe at `44a5fb1` | 423 | 709 | 1,654 | 0.79, 3.06 | 1.93, 8.78 | 2.98, 10.38 |
| `batch` | Lethe at `44a5fb1` | 482 | 559 | 1,518 | 0.61, 2.62 | 2.03, 11.01 | 2.84, 11.94 |
| `batch` | Lethe at `44a5fb1` | 512 | 504 | 1,448 | 0.54, 1.91 | 1.15, 6.47 | 1.76, 7.20 |

**Missing:** `cold`, PostgreSQL in `light` and `batch`, three primaries outside `concurrent`, and the baseline `4b87c0c`.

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

Figures from `326f1e6` on cannot be compared with those above. All in this section are single runs on a **shared machine**, with 3 cores for the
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

### The start in `cold`, and for ten times as long

Nodes of `44a5fb1`, through `--lethe`, with the ruler and client of `caeb52e`. There were 15,000 owners, or 9.5 times the memory; the shape now has 16,000.
Both systems together took 7 min 48 s. Later, at a load average over 100, Lethe alone took 7 min 30 s and gave 172 turns per CPU-second.
Both missed the read p99, so `compare` scored them zero. During PostgreSQL's run the device
took 1,159 KB of writes a turn, so its latencies and highest rate say little. An earlier run with the ruler of `326f1e6` gave it a read p99 of 28 ms and 147 turns a second.

| `cold` | Turns per CPU-s | Clients, servers, µs a turn | Read p50, p99, ms | Disk reads a turn | KB read, written a turn | Files over live values | Highest turns/s within 10 ms |
|---|---|---|---|---|---|---|---|
| Lethe | 214 | 491, 4,184 | 1.62, 13.8 | 10.6 | 252, 113 | 1.45 | 116 |
| PostgreSQL | 285 | 872, 2,640 | 2.48, 396 | 19.6 | 676, 181 | 1.55 | None |

That is 0.75 of PostgreSQL. In `concurrent`, ten measurements of 15 s in a row on one cluster gave these turns per CPU-second. Lethe's first two are its lowest, so a
short run did not flatter it; whether that is the load's aftermath or the other work is not known. Valkey's read p99 was over 10 ms in all ten, and Lethe's in none.

| System | In order |
|---|---|
| Lethe | 545, 598, 718, 651, 706, 682, 721, 723, 672, 625 |
| Valkey | 1,057, 1,010, 1,106, 993, 912, 919, 1,044, 975, 983, 865 |
