# One wake-up for each event

**Problem.** At Lanternway's peak the three nodes spent about 1,750 µs on a turn whose work is under 200, and switched threads 29 times for its
17 events. Callers had [a loop](event-loop.md), but a put went from there to a worker, and from that to a goroutine that waited for the sync. Mail and
the timer had goroutines of their own. Go wakes a second thread for each goroutine that becomes ready, and on a virtual machine that costs more than a read.

All figures are from a 32-vCPU virtual machine with a load of 30 to 90 from other work. They are the nodes' CPU in µs a turn, from `bench/compare` with
300 owners, and three nodes on three cores. Runs of one binary differ by up to a quarter, so counts and shares of a profile decided the small questions.

## The design (`ee0250d`)

Package `io/loop` has one epoll set for callers, peers, the timer and the sync's eventfd. The node is a task on it like any connection, so posting to it
from a worker wakes nothing. A sync is submitted in the node's turn and found ended in a later one. Replies that a turn makes are written in their connection's next.

| Three alternating runs | `f54b6dd` | `ee0250d` | `6924cdd`, with the new storage and without rounds | Valkey |
|---|---|---|---|---|
| `light`, 333 turns a second | 1,889, 1,745, 1,627 | 1,242, 1,155, 2,714 | 1,200, 1,054, 1,233 | 887, 807, 942 |
| `fleet`, 1,500 | 892, 853, 862 | 671, 811, 795 | 704, 767, 756 | 519, 473, 485 |
| `concurrent`, 3,000 | 478, 519, 491 | | 492, 495, 453 | 218, 214, 269 |
| Median read in those shapes, ms | 0.11, 0.12, 0.57 | 0.10, 0.12 | 0.11, 0.12, 0.58 | 0.11, 0.22, 4.0 |
| Median put, ms | 1.1, 6.0, 8.7 | 1.1, 5.1 | 1.2, 3.1, 4.3 | 7.7, 9.0, 15.9 |

**The goal of half was missed.** In `fleet` a node now switches 8 times for a turn, and 95% of its time is on the loop's thread. Of all that time, 55% is
in system calls: 16% waking the caller, 13% being woken, and 17% the rest of TCP. Reads in the store are 15% and applying is 8%. Valkey does less for
a turn partly because its callers wait, so that more calls share each wake-up.

## How to sleep

| In `light` | Switches a turn | µs a turn | |
|---|---|---|---|
| Parked in Go's poller, with the epoll set as one file there | 19.0, 20.5 | 2,111, 1,979 | Kept for an idle node |
| A raw `epoll_wait`, with that file still there | 36, 44 | 1,217, 1,678, at a quieter time | Each event also woke the thread in Go's poller |
| **A raw `epoll_wait`, and the file taken out** | 18.6, 18.4 | 1,702, 1,679 | Chosen while sleeps are under 5 ms apart |

The guess had been that the earlier attempt at a raw wait lost by restarting the scheduler's monitor. The fault found this time was the second row.

A raw sleep keeps its processor, so a node adds one to `GOMAXPROCS`. Otherwise a node with two cores would have one for compactions, searches and the collector.
The scheduler still interrupts the sleeper 30 times a second. Calling `runtime.goyield` through a linkname stops that, and saved 0.7 switches a turn and 2 to 5%
(775, 748 and 734 against 760, 709 and 706, side by side). It was not kept, because it is no public interface. An idle node uses 0.33 to 0.46% of a core, against 0.40 to 0.53.

## When a turn waits

| Option | Outcome |
|---|---|
| Hand every put to another goroutine, and leave the loop before every read that misses the cache | As it was. Most such reads find the kernel's cache, and take less than the hand-over. |
| Leave only while such turns have been slow (`75fa5b8`) | A read that was slow by its own work looked like one that had waited. |
| **Try each read with `RWF_NOWAIT`, and leave when that fails** (`ad2c1ed`) | Chosen. It is exact, and covers the node's own turns. |
| A second thread asleep in the same epoll set | Not built. It would be woken for each event that comes while the first is busy, which undoes batching. |

That leaves locks and long turns, for which there is a timer that runs only while a worker is awake. Setting and stopping one of 1.5 ms costs 12 µs, since it
comes before the kernel's next tick and so reprograms the hardware; one of 5 ms costs 1.5. So the first stall holds others up for 5 to 6 ms, and those in the next 250 ms for about 1.
A node whose turns average over 500 µs has a second worker stand by beforehand. A very busy loop lets the timer run through sleeps of up to 4 ms, which cut its share of a node from 2.3-3.2% to 0.6.

## More workers

Mail no longer needs a core set aside, because it has half of the workers' time whenever it wants that. One node on two cores, with nothing but reads from 16 processes, answered
211 and 182 thousand a second at `ee0250d`, against 108 and 127 with the old loop, and 163 and 190 with a goroutine for each connection. Later, on a busier machine, it was
101 and 135 against 98 and 93, and 107 and 104.

## No gain

- **Hiring later**, at 600 µs and 1 ms in place of 200 and 500 µs: 367, 372 and 348 against 387, 336 and 319 at 6,000 turns a second, with a worse p99.
- **A time slice of 300 µs** by `sched_setattr`, so that the loop preempts a compaction: 355, 347 and 357, and the same p99.
- **Not waking for the end of a leader's own sync.** It saved 0.35 switches a put and no CPU, with all three logs on one disk.
- **Not tried, for their share of a profile:** the second copy of rows is 0.8% of a node, allocating the frame 0.4%, and the collector about 1% while the data fits in memory.

## The rules in store version 7

| When | Then |
|---|---|
| Calls would wait for more than 500 µs, or the node's turns have been long | More workers join, up to one for each core. |
| Calls flood the node | Mail and the node's turns still get half of the time. |
| A turn must wait for a slow client, or for the disk | Another worker takes over, unless the disk is quick and the loop calm. |
| A turn stalls without saying so | Another worker takes over after 5 ms, and after 1 ms while that keeps happening. |

A worker keeps its processor while it sleeps, so a node raises `GOMAXPROCS` by one. The node says when it next needs its timer, which on an idle one is every 250 ms. On macOS each connection has a goroutine instead.
