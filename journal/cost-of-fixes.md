# What the fixes after store version 3 cost

Each page in [bugs](bugs) has its own fix's cost in refusals and waits. This one has their sum in CPU and latency.

`lethe dev`, then `lethe bench --owners 2000` for 8 s in an open loop: once with `--records 20 --lists 0 --gets 0 --rate 8000`, and once with `--records 100 --rate 2000`.
The data is new, the owners are drawn with Zipf's 0.99, and every answer is checked. The two commits took turns on a 32-vCPU virtual machine (AMD EPYC) that ran nothing else.

| Each run, in order | `0a752e6` | `dbdcd6c` |
|---|---|---|
| Turns per CPU-second | 923, 945, 824, 781 | 953, 859, 826, 825 |
| List p99, ms | 2.83, 3.06, 3.20, 3.40 | 2.94, 3.10, 3.54, 3.12 |
| Puts per CPU-second | 3,142, 3,312, 2,899, 2,908 | 3,143, 2,955, 2,948, 2,761 |
| Put p99 when only putting, ms | 7.36, 5.46, 6.80, 7.12 | 6.24, 6.89, 7.47, 7.63 |

No answer was wrong or missing. The medians are 4% lower for turns and 2% for puts, which is within what the runs of one commit differ by.

The same again after the bounds on memory, disk and reads, without the latencies:

| Each run, in order | `0a752e6` | `df96159` |
|---|---|---|
| Turns per CPU-second | 887, 989, 974, 964 | 908, 840, 900, 830 |
| Puts per CPU-second | 3,136, 3,338, 2,825, 3,157 | 3,173, 3,116, 3,055, 3,109 |

No answer was wrong. The medians are 10% lower for turns, in the clients and the servers alike, and 1% for puts. The cause was not looked for.

And after the brake on the heap, and the store's kept buffers:

| Each run, in order | `0a752e6` | `d489312` |
|---|---|---|
| Turns per CPU-second | 922, 908, 872, 909 | 927, 929, 852, 872 |
| List p99, ms | 2.65, 3.00, 3.39, 3.12 | 3.02, 2.90, 3.34, 3.21 |
| Puts per CPU-second | 3,193, 3,373, 3,093, 3,441 | 3,039, 3,139, 2,966, 2,996 |
| Put p99 when only putting, ms | 5.42, 5.04, 6.17, 4.74 | 6.46, 6.51, 8.09, 7.88 |

No answer was wrong or missing. The medians are 1% lower for turns and 8% for puts, whose p99 is 2 ms higher. So the 10% above may have been noise, and some of this may be too.

And after the last fixes:

| Each run, in order | `0a752e6` | `8f01b5c` |
|---|---|---|
| Turns per CPU-second | 896, 989, 1,007, 904 | 845, 920, 939, 772 |
| List p99, ms | 2.93, 2.48, 2.46, 3.05 | 3.62, 3.00, 2.85, 3.96 |
| Puts per CPU-second | 3,229, 3,285, 3,262, 3,170 | 3,139, 3,071, 3,271, 3,032 |
| Put p99 when only putting, ms | 5.66, 5.20, 5.39, 5.78 | 6.05, 6.10, 5.21, 7.23 |

No answer was wrong or missing. The medians are 7% lower for turns and 4% for puts, and each p99 is about 0.6 ms higher. Turns were lower in all four pairs.

Store version 5's rules, and its changes for slow replicas, against version 4:

| Each run, in order | `6314015` | `a5bbc672` |
|---|---|---|
| Turns per CPU-second | 787, 762, 864, 855 | 885, 911, 885, 845 |
| List p99, ms | 4.38, 4.29, 3.31, 3.44 | 3.01, 3.02, 3.35, 3.40 |
| Puts per CPU-second | 2,830, 3,157, 2,975, 3,097 | 2,853, 3,048, 3,300, 2,947 |
| Put p99 when only putting, ms | 8.58, 6.41, 6.82, 6.69 | 8.26, 6.49, 5.01, 7.50 |

No answer was wrong or missing. They cost nothing that these runs can show. The median of turns is 8% higher, but the ranges overlap, and nothing was done to make it so.

These runs use the Go client, so no gateway's cost is in them. They have no purge, backup or re-key in them.

## After store version 5

The same two commands, on the same kind of machine. The candidate has the bug round's fixes to the store, but for the last ones to full disks and backups.

| Each run, in order | `84f2faaa` | `e892dbfc` |
|---|---|---|
| Turns per CPU-second | 339, 1,213, 1,220, 1,245 | 1,253, 1,185, 1,274, 1,115 |
| List p99, ms | 2,080, 3.80, 4.38, 4.42 | 4.33, 4.82, 4.03, 5.34 |
| Puts per CPU-second | 2,516, 2,859, 2,959, 2,947 | 2,958, 2,936, 3,098, 2,725 |

In the release's first run the host kept the machine waiting for 76 CPU-seconds. No answer was wrong. The medians differ by under 2% in CPU, which is within what the runs of one commit differ by.
Cold data, derived puts and re-keys were not timed. A tester saw batches of 100 puts with `keep_sources` take 29% longer on disks with 3.3 GB free, in one run.

`LetheSaver` now commits each call. `sdk/python/bench/conversations.py --turns 50 --runs 1`, alternately:

| Each run, in order | `84f2faaa` | `515018c4` |
|---|---|---|
| Median wait for a step, ms | 4.89, 4.76, 5.14 | 5.78, 6.06, 6.92 |
| `PostgresSaver` in the same run | 5.66, 5.73, 5.96 | 5.65, 5.67, 6.30 |

That is 24% more at the median. 500 turns were not timed again; the release had 0.69 of PostgreSQL's wait there, and 0.035 of its bytes.

## Store version 6

The same two commands, alternately.

| Each run, in order | `84f2faaa` | `74f1f385` |
|---|---|---|
| Turns per CPU-second | 1,357, 1,291, 1,196 | 1,320, 1,061, 1,348 |
| List p99, ms | 3.59, 3.74, 4.45 | 3.87, 4.52, 3.46 |
| Puts per CPU-second | 3,074, 2,836, 2,830 | 3,036, 2,937, 2,866 |

No answer was wrong, and the medians differ by less than the runs of one commit. But these loads meet little of what version 6 adds.
None of that was timed: one more key for each row of a thread, a round trip and reads of the target for each erase, the pass over all rows at the raise, and the saver's further get.

## With the fixes of outages

The same commands, alternately.

| Each run, in order | `84f2faaa` | `3d65e054` |
|---|---|---|
| Turns per CPU-second | 1,100, 1,382, 1,449 | 1,281, 1,147, 1,241 |
| List p99, ms | 4.23, 3.32, 3.12 | 3.96, 3.95, 4.40 |
| Puts per CPU-second | 2,853, 3,040, 3,077 | 2,866, 2,828, 2,947 |

No answer was wrong. The medians are 10% and 6% lower. Both lie within the release's own runs, so three runs cannot say whether that is a cost.

| Each run, in order | `84f2faaa` | `f8b7e3b8` |
|---|---|---|
| `LetheSaver`'s median wait for a step, ms | 4.34, 4.35, 4.60 | 6.34, 6.49, 5.50 |
| `PostgresSaver` in the same run | 5.20, 5.13, 5.07 | 5.19, 5.09, 4.86 |

That is 46% more at the median, so the saver that was faster than PostgreSQL's is now slower. A gateway inside a node starts a goroutine for each call, which was not timed.
