# Checking every answer without distorting the figure

The bench's own CPU counts in turns per CPU-second, and its busiest owner gets about a tenth of all turns.
So the checks must be cheap, and must not make calls on one owner wait for each other.

**Rejected on paper.** One put at a time per owner gives an exact expected list, but caps the hot owner at
one put per sync and so measures the bench. Recording a history to judge afterwards grows with every read.

**Chosen.** A put always makes a new key, and a value is a window on one random string, so content is one
comparison. Each owner has a table of revisions and an immutable copy of its newest confirmed records. A
list takes that copy before it is sent and merges the reply against it. The price: the bench never
overwrites a record, and checks no expiry.

**The harness alone**, lists of 20 × 400 B against a store that only copies slices; single 3 s runs on a
32-vCPU guest with a load average above 100, so rough:

| CPU per call | Closed loop | Open, 50,000 calls/s | Open, 2,000 calls/s |
|---|---|---|---|
| Each of 1,024 workers sleeps until its call is due | 1.4 µs | 11 µs | 71 µs |
| One dispatcher sleeps, and hands calls out (kept) | 1.5 µs | 9 µs | 55 µs |

The checks cost little. The guess that the workers' timers were most of the open loop's cost was wrong; what
remains is probably the runtime waking threads for each burst. A low rate on many cores therefore
understates any store, and comparisons need a high rate and the same `GOMAXPROCS`.
