# Who refuses calls, and when

**Problem.** At three times the peak, a quarter to a half of the peak was served. A client had 4,096 slots and a queue
of 8,192, whatever the nodes could do, and one slow node could use them all.

| Option | Why not |
|---|---|
| The node refuses short reads by their delay | A refusal costs it nearly as much as a cached read, and the queue is in socket buffers that it cannot see |
| One adaptive limit for a client | A healthy node's quick replies hide another's queue |
| A gauge for each node, in the session | Chosen. The node refuses only what it holds: long reads and writes, the heaviest owners' first. |

What went wrong on the way:

- **A stall looked like a flood.** Calls sent during the backlog are slow too. Now the delay must not be shrinking.
- **Reads and writes were gauged apart.** Only reads were refused, and twice the peak's puts took the nodes' time.
- **The client shut the nodes out: 5% of the peak was served.** Its own scheduling delay looked like a node's queue, and
  a lower limit did nothing for it. Three changes went in together: no lock that all calls share, a refusal before any
  allocation, and a wider limit whenever the limit costs throughput.
- **A modest client was refused** during a re-key on a slow machine. A limit now begins only at 150 ms, or 1,024 calls.
- **A closed loop spins on refusals**, which understated the peak and so flattered the share. `compare` now takes its
  peak from loops that were not refused.

Share of the peak served, on a quiet machine with `compare`'s default cores, 500 owners and 3 s:

| | Served | Refused |
|---|---|---|
| `6724033`, one client | 0.24, 0.40, 0.48 | 0.92, 0.85, 0.83 |
| `60488bb`, one client | 0.39, 0.78, 0.86 | 0.85, 0.70, 0.69 |
| `60488bb`, 64 clients (`--systems lethe-crowd`) | 0.55, 0.93, 0.91 | 0.13, 0.17, 0.13 |

There the driver is what is overloaded: its 50,000 goroutines' stacks shrink and grow with each collection, and with 64
clients it fell seconds behind its schedule, so it offered little more than the peak.

With the nodes on two cores, so that they are the limit (`de721b9`, 300 owners), the goal of 0.8 was missed:

| | Served | Of the puts | Read p50 with refusals, ms | Largest node, MiB |
|---|---|---|---|---|
| One client | 0.42, 0.64, 0.71 | 0.45, 0.66, 0.74 | 113, 51, 38 | 239, 222, 270 |
| 64 clients | 0.23, 0.28, 0.26 | 0.50, 0.61, 0.58 | 3,248, 3,170, 2,722 | 439, 405, 411 |

## The collapse with many clients

The guess was the gauges' floors. Counting attempts and refusals by kind, five times a second, showed a chain instead:

1. The node's loop is one goroutine among its connections', and every step of a Raft round waited behind all of them.
   Writes all but stopped, reads piled up on the loop as they do without a lease, and leaders changed.
2. Calls that were 250 ms late asked the other replicas, and lapsed reads were repeated: 150,000 further attempts a second,
   against 25,000 new calls, and still as many when no new ones came.
3. The gauge heard only of first attempts that were served, and there were none.

Single runs, 64 clients, all three nodes on one core of a busy machine, each row on top of the last:

| | Served |
|---|---|
| As it was | 0.23 |
| An allowance that follows from the delay, and no second attempt while the node is at work | 0.30 |
| A lapsed read is not repeated past the limit | 0.31 |
| Connections take turns at the node | 0.93, 1.00, 0.50 |
| A queue that grows counts at once, and reads ask for the validity that it will need | 1.03 |

So no change to the client alone was enough. Not built: a node that sends its delay, which changes a frame and misses a queue
in the client's own process; and a node that refuses stale reads, which would also refuse them after a pause.

The allowance is 1,024 calls at 75 ms, and falls with the fourth power of the delay. It needs no count of clients: in
`TestAFleetOfModestClientsIsHeldBack`, a model, 2,000 of them keep the node busy at about 360 ms. No run had more than 64 real ones.

- **Raising the base whenever throughput dipped** took noise for a slow link, and held the delay at 350 ms. Now it takes a halving.
- **The backlog of a pause was refused** when it was let go at once. Calls that have waited for a map or a lease are now only counted.
- **Large batches were not gauged**, and then their clumps of replies passed for stalls. With 600 callers of 100 puts on one core,
  374 were served and 931 timed out; taken at face value, 1,771 and 291. What arrives before the first reply is still not held back.

On a quiet machine, alternating, 300 owners and 5 s. The three set-ups ran side by side on cores of their own.

| Clients, nodes' cores, driver's | `63a56cd` served | `b63d84d` served | Read p50 with refusals, ms | Largest node, MiB |
|---|---|---|---|---|
| 64, 2, 10 | 0.39, 0.41, 0.47 | 0.71, 0.96, 0.97 | 4,866, 3,838, 4,231 to 63, 38, 12 | 431, 459, 540 to 304, 323, 341 |
| 1, 2, 8 | 0.28, 0.67, 0.60 | 0.84, 0.81, 0.75 | 405, 1, 10 to 35, 26, 21 | 240, 327, 311 to 315, 281, 327 |
| 1, 6, 4 | 0.06, 0.49, 0.54 | 0.65, 0.57, 0.74 | 57, 202, 186 to 77, 148, 64 | 311, 329, 305 to 356, 358, 346 |

**The last row misses 0.8.** There the driver has four cores for 50,000 callers, and uses them up. The worse runs of the first row
were not traced; in those that were, the loss was the backlog of the first second, before every gauge had seen it.

The peak with 64 clients was 4,532, 4,848 and 3,887 turns a second before, and 4,996, 5,251 and 5,080 after. With all nodes on one
core of a busy machine it fell, from 3,455, 2,443 and 3,273 to 2,512, 2,195 and 2,168, which flatters the shares in the table of steps.
The share there went from 0.08, 0.26 and 0.08 to 0.70, 1.01 and 1.07.

An unthrottled re-key of 200,000 rows and its rollback, at 500 turns a second with a node killed every 8 s, had 1.6% of its calls refused
at `b63d84d`, on cores that much else shared. So a limit again begins only at twice the tolerated delay, or 1,024 calls. On three cores of
their own, that and `63a56cd` both refused none. Each is one run, and the tables above are from before this change.
