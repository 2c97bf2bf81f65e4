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
