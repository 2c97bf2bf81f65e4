# `.ci/overload` fails in most runs on a shared machine

**Found by** a developer: five of six runs of the release failed. **It is open.** [One cause](shedding-outlives-its-flood.md) is fixed.
After that, 2 of 11 whole runs passed, on cores of their own in a virtual machine with a load of 55 to 165. Eight of the nine that failed had the rule that was undone, below.
On an otherwise idle machine, two of two runs passed at `c02138cf`. A third, beside a load of 40 on other cores, failed `noise` with a read p99 of 63 ms against 50.

| What fails | What is known |
|---|---|
| Goodput, in any part | A refusal costs a gateway about a quarter of a turn, half of it in the kernel. That leaves about 70% at twice the load, which is the bound. And the machine's speed varies: a fixed loop on a spare core, judged as the test judges goodput, scored 58 to 151%. |
| `inside`, at half load after the flood | The queue at `cpu` can grow even there. The guess is that rounds are too small while nodes take the core for small commits. |
| `noise` | In one traced run, the slow reads came while 1,000 connections opened, and in short clusters that may be the collector's marking. |
| A stall, in two runs | Not traced. |

| Tried | Result |
|---|---|
| Refusals sent together, every 10 or 40 ms | Each still took 21 µs to send, with no clear gain. |
| Rounds three times as large | 12% more answers inside a node, in one run that alternated the two, and no clear gain in a gateway apart. Not kept, but the best lead. |
| A plain caller's refusal prolongs shedding by only three turns | Undone. `inside` then had 160 to 497 turns refused after the flood in four of twelve runs, against at most 42 in six before. |

## The part `nodes`

It once had 49% goodput and needs 60. On a quiet machine of 32 cores its turns had 65 to 102% in nine runs of nine, and its puts 75 to 100%.

The nodes' one core is full throughout, and the callers use a third of theirs. Nearly all refusals are the client's own, also those that speak of "a node": they come from its lanes.
A turn is a read and then a put, and those have a lane and a retry budget each. So the client lets a read through, and then refuses its put.
In two floods on three busy cores, 36% and 26% of the reads that were served were wasted so. The share drifts, since the two lanes steer their limits apart, and the good turns stay at 19,000 to 27,000
while the measured capacity ranges from 3,400 to 6,600 a second. So the goodput is lowest when the machine was fastest just before the flood.

That is not mended. A likely way is that a put goes first in its lane if its owner's read has just been served, and that reads pay for the puts which are refused.

Of three whole runs on that machine, at `c6898b70`, one passed. One failed `inside` with 62% against 70. One failed `relayed` with 86%, so a call beside the flood had failed; that was not traced.
