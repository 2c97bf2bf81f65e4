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

With the nodes on two cores, so that they are the limit (`de721b9`, 300 owners), **the goal of 0.8 is missed**:

| | Served | Of the puts | Read p50 with refusals, ms | Largest node, MiB |
|---|---|---|---|---|
| One client | 0.42, 0.64, 0.71 | 0.45, 0.66, 0.74 | 113, 51, 38 | 239, 222, 270 |
| 64 clients | 0.23, 0.28, 0.26 | 0.50, 0.61, 0.58 | 3,248, 3,170, 2,722 | 439, 405, 411 |

The cause with 64 clients has not been found. The guess is that their gauges' floors add up to 3,000 reads and 12,000
writes in flight, so that replies lapse, and that calls which wait 250 ms then ask the other replicas too. Next to try: a
floor of a few calls, and a node that tells its clients its own delay.
