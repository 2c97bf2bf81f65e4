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

## Why the drill keeps another judge

The bench and the stand-in each had a judge of lists and gets, and now share `verify/ledger`. The drill has none of its own: it
records a history and gives it to `verify/check`, as the simulator does. Those two were compared for a part to share.

| | `ledger` | `check` |
|---|---|---|
| Judges | Each call as it ends, and then forgets it | A whole history, at its end |
| A record is | A number that is written once | A name with many versions, aliases and ancestors |
| Knows that a record is gone | From four times that it keeps for it | From the owner's order of writes and erases, which it rebuilds from revisions and epochs |
| A list is right if | No record that was known before it is missing between its rows | It is exactly what one prefix of that order shows, under the names and filter of its time |
| An unknown outcome | Weakens a bound | Must be explained, once |

| Option | Why not |
|---|---|
| The drill uses `ledger` | It overwrites, re-keys and derives, none of which a ledger can express. It would lose the check of a batch's atomicity too. |
| The bench uses `check` | It would keep every read, and the checker's time would grow with the run. |
| Both call one comparison of a list with what is expected | Only `check` has an expected list. A ledger has bounds, so there is no second list to give. |
| Both take their margins from one place | Only the 2 s of the promise is the same number. A record may go 1 s early in `check`, and 1.2 s in a ledger. |

So nothing is shared. The two also guard each other: a mistake in one does not blind the other.
