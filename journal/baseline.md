# The baseline

**Commit `4b87c0c`** is the first with the drill, the bench and tests of the whole path; earlier ones were not tried. On a
fresh machine `lethe drill` passes there: all five promises held, with 1,755, 6,903, 22,766, 120 and 1,470 cases.
Later speed work is measured against it.

On an idle 32-vCPU virtual machine (AMD EPYC), with a new cluster for each run:

```sh
taskset -c 0-5 lethe dev &
taskset -c 6-15 lethe bench --owners 5000 --records 200 --duration 6s
```

| Run | Turns per CPU-second | Turns/s | Read p50, p99, p99.9 (ms) | Put p99 (ms) | Client's share of CPU |
|---|---|---|---|---|---|
| 1 | 414 | 2,709 | 1.3, 9.0, 14.8 | 21.2 | 23% |
| 2 | 522 | 3,519 | 1.0, 6.2, 10.4 | 14.9 | 23% |
| 3 | 523 | 3,449 | 1.1, 6.5, 9.7 | 16.0 | 24% |

Every call was answered, and none wrongly. These are closed loops of 64, so they do not count as the number that matters.
The open loop that followed each asked for 6,000 turns/s, which was a wrong guess: it served 3,308, 3,508 and 3,794, at
477, 487 and 534 turns per CPU-second, with reads seconds late.

`bench/compare` did not exist yet. Its first run, at `24f2556`, gave Lethe 846 with read p99 within 10 ms, and an untuned
Valkey 2,280.
