# What a turn costs in the client

**Problem.** The client was to cost a third less. After [the last change](calling.md) its profile had no peak left outside the kernel.

The figures are from a shared 32-vCPU virtual machine, where two runs of one binary differ by up to 40%. So old and new
clients ran **at the same time** against one cluster, in a small driver with the ruler's turn and a steady heap. Two equal binaries
then differed by up to 4%. The figures include that driver, which alone cost 70 µs a turn.

## A write to a dead node (`b6c3b48`)

A drill had left a write in doubt, and the suspicion was that it had gone to a node that was long dead. The client checked a
connection only if it had had no reader for 100 µs. But a reader may have yet to run. A test with such a reader left its call in doubt 20
times in 20, and one with no reader once in 20.

| Option | Outcome |
|---|---|
| Trust the reader, and check only an idle connection | That was the fault. |
| Peek at the socket before each write | It cannot see an end that lies behind unread replies. |
| Poll for the end before each call that changes something | Chosen. It is still one system call a turn, since reads need none. |
| Take a reset as proof that the write was unread | Unsound. A reboot or a firewall sends one too. |

A question to one node changes nothing, but has only one attempt. Unchecked, it called a node that had restarted unavailable, so it is checked too (`e681af0`).

With real processes, 1 of 320 puts that began after the node had exited was in doubt before (its cause was not traced), and 0 of 800 after. But of those that began 2 ms
after `SIGKILL`, all 160 are in doubt either way, because a dying process keeps its sockets open. The kill took 60 to 100 ms.
The drill kills its node while its calls run, so it can still meet that.

## What was kept

| Change | Gain |
|---|---|
| Calls put off the session's alarm, which is now a timer of the kernel's (`8666bd2`). It had gone off four times a second for calls that were long answered, and woken the scheduler's monitor too. | At 17 turns a second, 0.7 context switches a turn, and 2 to 5% |
| The usual record is decoded without the codec, in 22 ns for 61 (`74fc6de`). An operation is written in place, and a put or a batch grows a new stack once (`a44b45e`). | Together 3 to 5%, and 9% of a batch |
| A connection has no timer of Go's (`238c264`). While any is set, each wait of the process sets and cancels one in the kernel. | 2 to 5%, but only in a process that has no timers of its own |
| `recvfrom` in place of `read` (`238c264`) | Up to 2% |

| Shape | µs a turn, before | After | Context switches | Read p50, µs |
|---|---|---|---|---|
| 24 processes, each call after the last | 507, 641, 492 | 477, 601, 455 | 11.9 to 11.2 | 92 to 92 |
| 8 processes, nine reads at once | 340, 373, 318 | 319, 347, 303 | 3.2 to 3.0 | 360 to 352 |
| One process with three threads, likewise | 442, 442, 424 | 427, 418, 401 | 7.9 to 7.6 | 334 to 329 |
| 24 processes, one batch | 337, 264, 324 | 285, 225, 261 | 3.9 to 3.1 | 358 to 323 |

`bench/compare`, with the two taking turns, 60 owners and a tenth of its working records, could not show the smaller gains:

| Shape | Clients' µs a turn, before | After | Read p99 in ms, before | After |
|---|---|---|---|---|
| `fleet` | 590, 571, 622 | 494, 586, 406 | 0.64, 0.57, 0.73 | 0.70, 0.88, 0.44 |
| `concurrent` | 325, 377, 348 | 352, 373, 358 | 1.4, 2.0, 4.8 | 4.0, 3.9, 4.3 |
| `single` | 411, 395, 547 | 436, 351, 415 | 4.0, 5.6, 2.2 | 7.7, 5.2, 6.6 |
| `light` | 669, 694, 681 | 585, 561, 641 | 0.69, 0.59, 0.56 | 1.60, 0.55, 0.59 |
| `batch` | 299, 362, 405 | 345, 257, 317 | 1.6, 3.6, 5.1 | 4.9, 1.5, 2.2 |

Four more pairs, at a load average of about 100, gave `concurrent` 415, 318, 359 and 348 before, and 319, 326, 378 and 349 after, with level tails.
`single` had 389, 400, 380 and 428 before, and 398, 378, 362 and 318 after. Its read p99 was 1.0, 3.2, 3.4 and 3.5 ms before, and 0.9, 5.9, 3.5
and 4.6 after. That is higher in five of the seven pairs, although it was level when both ran at once. It needs a quiet machine.

## What was not

None of these was committed.

| Option | Outcome |
|---|---|
| Skip the read that finds nothing | A trial saved ten system calls a turn, and 1%. To be safe the write must move inside the poller's wait, which then misses an end or a full buffer from before. |
| Yield again while that brings more calls | With three threads, 313 and 316 µs against 292 and 276. Each yield wakes a thread. |
| Never yield | 445 and 407 against 406 and 373 |
| All of a batch's records in one allocation | 16 fewer allocations and 1%, but read p99 was higher in each of three runs. |
| Smaller frames above the point where the stack grows | No change. It nearly always grows once already. |
| Read straight into the buffer that the caller keeps | Not built. The whole copy is 1 to 3%. A reply's size is unknown before the read, so a result would keep a larger buffer alive, with other owners' data in it. |
| Watch the context only once a call is late | Not built. Watching costs 1 to 4%. A call would notice a cancellation late, or set a timer, which costs more. |
| A smaller `Memory` | Its 264 bytes are all public fields. |

## What is left

A turn of ten calls makes 53 system calls: for each a write, two reads and the poller's two waits. It allocates 95 KB, nearly all of which the caller gets.
The kernel has 65% of its time. Of the whole, 28% is sending, half of that to wake the node's core, and 22% is coming back from sleep.
Only fewer round trips remove those, and a batch has two.

With nine reads at once the kernel has 38%, and growing the callers' new stacks 5 to 10%. The rest is spread over a hundred
functions, of which only copying and clearing memory pass 1.5%.

## A slow process with hundreds of connections

**Problem.** [At full size](real-machines.md#single-calls) a turn cost the processes 2,190 µs, more than the nodes. The goal was half of that, with TLS and an API key.
**It was missed.** The library's changes gain 2% in the stand-in, and 5 to 8% in a process with four threads. A bare exchange over TLS already costs 44 to 49% of the old figure.

### Method

Up to 16 of the stand-in's workers made 167 calls a second each on two cores, and 30 nodes had two others. A patch gave each worker ten connections to each node, and had each turn take one at random.
A proxy held replies for 3 ms. Each build had its own crew in the same run, so the builds ran at the same time, and every answer was judged. CPU time and switches are from each thread's `schedstat`.
The machine is a shared EPYC with a load average of 40 to 60. Two equal builds differed by 3% in CPU time and by 0.1 switches a turn, and separate runs by a third.

### The limit

A small program had the same pace and the same sizes of replies, and decoded and checked nothing. Its replies were held for only about 1 ms.

| In one run | µs a turn | Switches |
|---|---|---|
| Wake for each call, and start its goroutine | 455 | 9.9 |
| And one write, one wake-up and one read, on one of 300 connections | 1,047 | 19.3 |
| And TLS: **the limit** | **1,357** | 19.8 |
| The stand-in at `8f6e57b7` | 3,051 | 31.6 |
| The stand-in at `b93aa282` | 2,679 | 20.9 |

### Where the time goes

Each sample of a profile of those workers is counted once. A row is its share of the figure above.

| µs a turn | `8f6e57b7` | `b93aa282` | Whose |
|---|---|---|---|
| Sleeping and waking | 833 | 667 | About half for the reply, and half for the stand-in's next call |
| The scheduler's monitor | 244 | 48 | The stand-in's timers |
| Drawing and starting calls | 235 | 268 | The stand-in |
| Checking and reporting; echoes | 116; 6 | 134; 13 | The stand-in |
| Sending, with the delivery over loopback; receiving | 278; 67 | 273; 75 | The kernel |
| TLS's records | 265 | 249 | |
| The client's own code, with its allocations | 760 | 705 | The library |
| Growing a new goroutine's stack, twice | 119 | 118 | Once the stand-in, and once the library |
| The collector | 52 | 64 | |
| Dials, after 70 s | 46 | 40 | The library. They were 15% in a process's first seconds. |
| The lease and the session's alarm; the certificates' files | 9; 6 | 8; 8 | The library |

A turn made 47 waits of the poller, 10 writes, 18 reads and one poll, and the monitor made 9 system calls. Now the poller has 41 and the monitor 3, and the stand-in sets 10 timers of the kernel's.
None of the client's functions has 1% by itself. Functions of a few instructions, such as `sync.Pool.Get`, take half a percent each.
So the likely cause is that a process which wakes every 3 ms finds its caches cold. The machine has no counters to confirm that.

### What was kept

| Change | Its gain alone |
|---|---|
| An overlap is no sign of company (`3bce3fe5`). On a slow link lone reads often overlap, and each then yielded twice in vain. After such a yield, 16 overlaps now pass without one. | With four threads, 53.0 to 49.2 switches a turn, and 4% |
| The certificates' files are read by a timer of the kernel's (`df12fd2b`). With TLS, the client had again had one of Go's. | The monitor's 72 µs became 54. The total did not show it, and a process with timers of its own gains little. |
| An idle connection lasts for 2 to 2.5 minutes, not 1 to 2 (`b93aa282`). Nodes wait for 3, so it cannot be longer. A node holds more idle connections for that. | At half the peak's rate, 9.5 dials in 100 turns became 4.3, and 3% |
| **Not the product's:** the stand-in's calls, echoes and reports are paced by the kernel's timers (`d73b949d`). Each of Go's woke the monitor too. | 11 to 13%, and 11 switches a turn |

| µs a turn, in three runs | `8f6e57b7` | With the stand-in's change | And the library's | The limit |
|---|---|---|---|---|
| One thread, as the stand-in has | 2,964, 2,818, 2,650 | 2,645, 2,473, 2,299 | 2,587, 2,416, 2,277 | 1,467, 1,362, 1,291 |
| Four threads | | 3,075, 2,890, 3,241 | 2,860, 2,741, 2,992 | |
| One thread without TLS, once and at another time | 2,817 | 2,393 | 2,361 | |

These runs were too short for any connection to go idle. In `bench/compare` on four cores, the library's changes left other callers level:

| Three pairs | Clients' µs a turn, before | After | Read p50 in ms, before | After | Read p99, before | After |
|---|---|---|---|---|---|---|
| `concurrent`, secure | 374, 335, 349 | 356, 321, 357 | 0.48, 0.44, 0.45 | 0.47, 0.42, 0.47 | 2.0, 1.5, 1.6 | 1.7, 1.7, 1.9 |
| `single`, secure | 401, 329, 478 | 393, 325, 441 | 0.45, 0.36, 0.59 | 0.46, 0.37, 0.55 | 1.8, 1.4, 4.6 | 2.0, 1.9, 2.3 |
| `light`, secure | 751, 814, 776 | 712, 831, 755 | 0.13, 0.14, 0.13 | 0.13, 0.14, 0.13 | 0.85, 0.88, 0.79 | 0.65, 0.85, 0.70 |
| `single`, through a busy gateway | 1,683, 1,475, 1,260 | 1,627, 1,447, 1,196 | 3.1, 1.9, 1.3 | 3.1, 1.9, 1.2 | 31, 16, 8.8 | 46, 20, 8.1 |
| `concurrent`, through an overloaded one | 1,452, 1,811, 1,240 | 1,319, 1,668, 1,231 | 6.8, 31, 2.2 | 3.2, 20, 2.2 | 428, 1,231, 45 | 221, 383, 67 |

### What was not

None of these was committed.

| Option | Outcome |
|---|---|
| All the small costs at once, in a rough trial: no read that finds nothing, no map for a lone call or its lane, no channel for a reader that wakes itself, and full TLS records from the start | 2,723 µs, between two equal builds at 2,770 and 2,859. That is at most 3 to 5%, and the first of them is unsafe with more threads. |
| A reader passes its role straight to the one caller behind it | 48.0 switches against 49.2, and no CPU time, for 50 lines of locking |
| Check the nodes' certificate once for all connections | Not built. It is 1.4% of a process's first seconds. |
| Let the stand-in reuse its goroutines | Not built. It would save about 6%, and hide a cost that callers with new goroutines do pay. |

**The nodes have no like waste.** With about 1,750 quiet TLS connections each, a turn cost three nodes 1,946 µs, against 1,601 with 14 in an earlier run. A quarter of the turns still dialled then.
No function's share of the profile grew by 0.4%, the handshakes took 4%, and the patrol of connections 0.1%. A connection holds about 6.5 KB of heap.

**Wrong guesses.** That the monitor and the scheduler were woken by the client's timers: nearly all of that was the stand-in's pace. That TLS would grow a caller's stack once more: a call needs 3.6 KB, and has that.
That a dial costs as much as ten calls: by the run with fewer dials, it is about five.

**What stands in the way.** Half of 3,051 µs leaves 170 above the limit, for decoding 120 records, routing ten calls and checking their answers. The stand-in's checks alone take 134.
A turn becomes much cheaper only with fewer wake-ups, so with its reads issued together or as one batch.
