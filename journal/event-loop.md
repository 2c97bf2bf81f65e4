# Answering a read where it arrives

[A later loop](one-wake-up.md) has replaced this one's way of sleeping, its timer and the core that it left free.

**Problem.** Each connection had a goroutine that read it and one that wrote late replies. When several were ready at
once, Go's poller woke a thread for each, and on a virtual machine that costs more than the read. Each wake-up also ended in a
`read` that found nothing. And a turn's nine reads in one batch, 123 records, counted as long and waited for a lane.

All figures are from a 32-vCPU virtual machine that other benchmarks shared, on loopback. Its speed drifted by a third within minutes.

## Where to wait

A server with only the transport, on four cores, answers 48 connections. A turn is nine calls with a reply of 6 KB, and one that another
goroutine answers. The figures are the server's CPU in µs a turn, from two runs of 2 s. The rates are one node's share of `light` and of `fleet`.

| | 111 turns/s | 1,700 turns/s | |
|---|---|---|---|
| A goroutine for each connection | 685, 591 | 501, 392 | Kept for peers' mail and for macOS |
| gnet 2.9.7, one loop | 926, 989 | 289, 257 | |
| nbio 1.6.8, one poller | 1,178, 1,211 | 226, 228 | |
| Our loop, asleep in an ordinary `epoll_wait` | 1,404, 1,027 | 289, 258 | In `269bddc`, removed by `e3cec94` |
| Our loop, asleep in a raw one for 8 ms, then an ordinary one | 1,058, 1,162 | 262, 278 | The same |
| **Our loop, with its epoll set as one file in Go's poller** | 649, 654 | 242, 258 | Chosen |

The guess was that the raw call would win, as it did in the prototype. But a thread that sleeps in a system call keeps its share of the
scheduler, so the runtime's monitor thread cannot sleep. Both libraries wait that way, and lose under light load. Neither runs
`crypto/tls`, or lets a handler leave the loop when it finds that it needs the disk. Netpoll was not tried.

The chosen way pays for two pollers: nearly four `epoll_wait` calls for a lone read, of which two find nothing.

## In a real node

One node on four cores, with 48 connections that list 20 cached records of 400 B. The same binary runs with and without the loop,
alternating in slices of a second. The figures are the node's CPU in µs a read.

| | Goroutines | Loop | p50, µs | p99, µs |
|---|---|---|---|---|
| 1,000 reads/s | 60, 78, 60 | 65, 58, 64 | 91 to 94 | 362 to 396 |
| 15,000 reads/s, one at a time | 62, 62, 58 | 34, 28, 30 | 184 to 121 | 302 to 295 |
| 27,000 reads/s, nine at a time | 18, 15, 15 | 15, 15, 16 | 265 to 302 | 551 to 714 |
| Peak, one at a time, thousands a second | 170, 150, 134 | 108, 80, 72 | | |
| Peak, nine at a time | 374, 413, 434 | 304, 300, 273 | | |

Ten thousand idle connections added 141 MiB to a fresh node at `ffd0965`, and add 20 now.

So the loop wins where many connections each bring one call, which is how a fleet calls, and is level elsewhere. It loses at the peak of
nothing but reads, partly because it leaves a core to peers' mail: Go looks at its own sockets only every 10 ms while all cores are taken.

In `bench/compare`, with three nodes on three cores, 100 owners and a working set cut to 20,000 records, a node gets too few calls for that gain to show through the noise:

| Nodes' µs a turn | `ffd0965` | `e3cec94` |
|---|---|---|
| `fleet`, 2,200 turns/s | 1,063, 747, 891 | 893, 852, 956 |
| `concurrent`, 3,500 | 570, 582, 540 | 584, 583, 643 |
| `light`, 333 | 2,086, 1,856, 2,099 | 1,754, 1,912, 2,019 |

## Nobody waits on the loop

The code that handles a connection still blocks. Before it does, for the rest of a frame, for room, for a client that does not read
or for the disk, it leaves the loop and another worker takes over. A state machine with a state for each of those waits was the alternative,
and would have been a second way through the limits.

- A read leaves before it takes its snapshot, since that may commit pending writes. It then holds its shard's lock, so leaving must not
  block. If four reads for each core are at the disk already, it takes a lane.
- A handler may also wait without saying so, as for a lock. A timer replaces a worker whose turn has lasted 100 to 200 ms. It runs only while there are calls.
- Workers were first hired once connections had waited 200 µs. Hiring by the wait that the queue predicts raised the peak from
  84, 61 and 59 thousand reads a second to 108, 80 and 72. A limit of 100 µs cost a tenth more CPU with nine reads at a time, for a p99 about 0.1 ms lower.
- Turns of 64 calls were dropped unmeasured: behind a flood, a quiet caller would wait four times as long.

## TLS

`crypto/tls` survives a read that fails with a temporary error, and keeps the part of a record that it has. It does not survive a short write.
Its records are therefore collected below it and written afterwards, which also makes one system call of a large reply. In one run of `concurrent`
each, TLS with a key gave 983 turns per CPU-second against 997. Encrypting was 4% of a node.

## What is left

- The socket calls are half of the serving goroutine's time, and half of that is the kernel waking the caller.
- A frame is still copied out of the read buffer, for 0.5% of a node. Lending it would make any string that outlives its request a silent fault.
- Rows are copied twice: into their result, and with it into the connection's buffer. The second copy is 0.6%.
