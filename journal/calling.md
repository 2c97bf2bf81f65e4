# How a call leaves the client

**Problem.** A client with 32 or more calls under way held its frames for up to 1.5 ms. That saved CPU in a benchmark
of one process, and made its callers wait. Every call also passed through a writer and a reader goroutine, allocated
14 times, and read a clock that was a system call of 270 ns.

All figures are from a shared 32-vCPU virtual machine with a load average of 20 to 27. Runs vary by 15% or more.

## Writing and reading (`790021d`)

A connection has two roles, its writer and its reader. A caller takes either if it is free, and passes what it cannot
finish to the connection's own goroutines. A node's mail takes the same way, and never blocks: what the socket has no
room for waits in a backlog below TLS.

| Option | Outcome |
|---|---|
| Linger | Removed. A closed loop of 64 did 3,093, 2,901 and 3,090 turns a second with it, and 5,767, 6,006 and 7,035 without. The median list fell from 1.7 ms to 0.3-0.5. |
| Always yield before a write | Not built. `runtime.Gosched` wakes an idle thread, which a lone caller should not pay for. |
| Yield once if calls overlap, or if one of the last eight yields brought more | Chosen. Nine reads at once and a put take 2.0 writes on one thread, and 3.2 on three. |
| Yield again while that brings more calls, up to eight times | No gain. A closed loop of 1,500 did 7,587, 8,042, 11,441 and 10,933 turns a second, against 8,292, 9,973, 10,771 and 10,305. |
| Write inside the poller's wait, to spare the read that finds nothing | Not built. All reads together are 3 to 5% of a client that calls in sequence, and most of that is copying. |

An idle connection now has no reader, so no one sees it close. A write sent to it would be left in doubt. So one
that had been unread for 100 µs was checked first. That was too little, and [now each write checks](client-costs.md).

With thousands of calls under way the client makes ten to twenty times as many writes as before, and is no slower. A closed
loop of 3,000 did 8,955, 10,717 and 10,527 turns a second before, and 10,898, 11,029 and 10,205 after. Two earlier pairs, against older
nodes, had favoured the linger: 12,621 and 11,109 against 10,064 and 10,394. A gateway with 2,000 callers did 1,405 to 1,943 before and 1,619
to 1,961 after, in five pairs. With the load generator held to two cores it did 940, 855 and 1,043 before, and 817, 843 and 578 after.

## The clock (`da8b98c`)

| Option | Outcome |
|---|---|
| Call the vDSO from assembly | Not built. It needs a large stack, and on arm64 the runtime's help with signals. |
| Go's monotonic clock alone | It stops during a suspend. |
| That clock plus an offset, which is measured again whenever the wall clock has moved against it | Chosen: 53 ns, and within 5 µs of `CLOCK_BOOTTIME`. |

A suspend moves the wall clock and `CLOCK_BOOTTIME` by the same amount. It would be missed only if, before the next
reading, the wall clock were set back by that very amount, to within 2.5 µs.

## Memory (`0e96893`, `a75a0d1`)

A pool of calls had been rejected because a late reply could reach a reused call. Now a call is reused only if its one
attempt was answered. A get allocates 6 times, a list of 20 allocates 7 times, and a turn's batch 46 times. Two of each watch the context.
What is left is what the caller keeps: 15 KB for a list of 20 values of 400 bytes. Lending it stays rejected.

Reads that are issued together each run on a new goroutine. Growing those stacks was 12% of the client's profile. Growing
each once, before the call is deep, made it 7%.

## A flood of batches (`8d58e0d`)

Nodes began to serve reads of up to 256 records where they arrive, without a bound, while the client gauged only
those of up to 100. Nothing would have shed a flood of batches. Both now use `wire.ShortRecords`.

## Side by side

The old client and that of `6b607c4` took turns against the same nodes in `bench/compare`: 150 owners, 4 s, three cores on each side.
The client's figure includes the driver, which alone cost 215 µs a turn in `concurrent`.

| Shape, turns a second | Client µs a turn, before | After | Read p50 in ms, before | After |
|---|---|---|---|---|
| `fleet`, 1,500 | 930, 790, 895 | 771, 916, 767 | 0.19, 0.15, 0.17 | 0.14, 0.18, 0.15 |
| `concurrent`, 3,000 | 550, 550, 550 | 528, 495, 551 | 0.96, 0.80, 0.77 | 0.76, 0.67, 0.79 |
| `single`, 3,000 | 438, 485, 487 | 478, 368, 428 | 1.38, 1.57, 1.73 | 0.61, 1.48, 0.53 |
| `light`, 333 | 1,109, 1,294, 1,217 | 1,143, 1,024, 902 | 0.16, 0.21, 0.20 | 0.18, 0.17, 0.16 |
| `batch`, 2,000 | 615, 568, 522 | 556, 526, 592 | 0.78, 0.64, 0.64 | 0.68, 0.79, 0.91 |

The medians of CPU fall by 2 to 16%, and every range overlaps. What is left is mostly the kernel: system calls, context
switches and, in `light`, 35% in page faults, because those processes had not yet reached their first collection.
