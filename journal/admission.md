# One gate, in place of a throttle for each bug

**Problem.** At twice its capacity a gateway served 9% of it, and failed 94% of a quiet tenant's turns. Most refusals came from the
[session's gauge](overload.md), which knew no tenants, and took its own process's queue for a node's. After a stall it also refused calls that could have waited.

Figures are of single runs on a shared host, with three nodes on two cores and a gateway on one, unless they say otherwise. Goodput is a part of what
closed loops had just reached. The host's speed changed by a third between runs, so differences of under 20 points mean little.

## Whose turn it is

"Who holds least goes next" charges slow work for its time without measuring it. Alone it starves: in a gate for one, nobody holds anything when
the turn comes, so the smallest request or the heaviest class always wins. Each party therefore earns its share of what the others are given while it waits.
With that, a gate for one serves the classes by their weights.

An idle gate costs 16 ns to enter and leave, with no allocation. One that keeps accounts costs 390 ns and two allocations.

## When to shed

| Rule | Outcome |
|---|---|
| A queue that has not emptied for 100 ms | Not built. A stall of a second at half load leaves such a queue for another second. |
| **A queue that is old, and does not shrink while it is served** | Chosen. It needs about 0.7 s to be sure. |
| The same, after a grace | Chosen where capacity may come back. Without it, a stall of the gateway for 1 s failed 2,005 of 7,229 turns; with it, none. Most likely its queue *grows* at first, as the backlog leaves the sockets. |

A grace by itself ruined floods. Owners took turns in a queue of seconds, so nearly every call that was served came too late: 25% at four times
capacity from the Go client, with the nodes on a quarter of a core. Serving new work first, and shedding what has under a second left, gave 65%.

## The gateway's processors

A ticket that is held only while a goroutine runs is never contended on one core, so the queue forms in Go's scheduler. One that is held until the reply
needs a limit that is steered, and lets a silent node close the gate. So tickets end with a **round**: an alarm is set to go off at once, and comes
through the poller when a core has nothing left to run. Nothing is steered.

| Step | Turns at 2× | At 4× | A quiet tenant's failures at 4× turns, and 2× puts |
|---|---|---|---|
| Before | 9% | 1% | 100%, 100% |
| Rounds; a refusal follows 50 ms in the queue | 32%, 53% | 2%, 3% | 67–78%, 84–96% |
| A standing queue refuses on arrival | 66% | 21% | 2%, 37% |
| The screen, below the HTTP server | 55% | 12% | 1.5%, 0 |

Those floods lasted 4 s. I expected that refusing before decoding would make a refusal cheap. It still cost about 60 µs, of which our handler was
under a third. The rest was `net/http`, the kernel, and the cache misses of thousands of connections. A server loop of our own would have cut that for
every request, but is much protocol to get right. The screen only follows connections that are plain, and leaves the rest to the library.

The table does not show the screen's gain in goodput, because a short flood is mostly its onset. Each call that waits makes a plain caller open another connection, and up to
10,000 had piled up before the queue was seen to stand. So callers that tell no timeout now join no queue of over 1,024 for each core.

## The way to a node

Lanes follow the *least* wait that a node has reported in 50 ms. If the node's queue is fair, some calls hardly wait, and the node does the shedding. Only a queue in a socket delays all, and only that needs a lane.

- A fixed least limit let 2,000 modest clients queue 6.4 s at a simulated node. The least now gives way when waits are far past the target.
- A limit that could triple in a step overshot, and cost large batches 5% of their rate. It now grows by 1.4.
- Beside puts of a megabyte, a quiet read's p99 was 372 and 605 ms. I blamed decoding, but the gateway was half idle: reads waited in its socket to the node. A connection for bulk cut it to 67 ms.

## New connections

New connections now take turns with calls too. With that and the bound of 1,024, a quiet tenant's p99 beside twice the turns was 37 ms, where runs with neither gave 117 to 260 ms.
The run that was to tell the two apart was spoiled by a pause of the host.

I took the quiet tenant's slow reads beside 1,000 callers of one key for the storm of their connections, since the median was 10 ms. Pacing the connections left the p99 at 64 and 93 ms, so that
guess was wrong or incomplete. Through a second gateway it is 4 to 72 ms, so I blamed the nodes in part.

Plain callers at four times capacity still leave a gateway little but refusals to do. A third of its time is then in system calls.

## Where a quiet read's time went

A trial build stamped each reply with its arrival, its turn and the node's answer. Beside it ran a Go client with a connection of its own, and a call that does nothing,
to show the test's own lag. There were five causes. Figures are p99s of 400 reads beside 1,000 callers of one owner, so five slow reads decide each.

| Cause, and how it showed | Rule | Before | After |
|---|---|---|---|
| Reads took 160 ms between an idle gateway and the node, and 7 ms on another connection. One owner's calls end with one commit and return as a wave, too brief to steer by. | An owner's window of 128 in a lane | 166 ms | 48 |
| | Of 64 | 40 to 84 | 20 to 39, and 83 |
| The first 120 ms were lost in the test and the gateway alike. Linux stops a threaded process for 24 to 32 ms each time that it doubles its table of descriptors. | Both grow it at the start | 132, 140 | 44, 52 |
| A read waited out the noisy key's round | A key gets half of a round of 48 | 35 to 62 | 28 to 68; only the wait at the gate fell |
| A new connection waited 60 to 90 ms in the kernel's queue | The oldest and the newest go by turns | 38 to 57 | 21 to 65; no clear gain alone |
| A thousand hang-ups took 100 ms | They take turns too | 55 to 65 | 27 to 56, on a quicker host |

Rounds of 16 in place of 32 gained nothing (36 to 68 ms). What is left is mostly the collector, whose marking lasts 15 to 80 ms with 1,000 connections on one core.
The window costs a lone owner throughput behind a slow link or disk; I did not measure that.

Beside puts of a megabyte, `json.Valid` was half of the gateway's time. With gjson's check first, 30 to 51 ms became 23 to 31.
The slow reads that remained were all in the first 100 ms, while 32 bodies were read at once, before any gate. With a turn for each, 47 to 69 ms became 23 to 49, in four alternating pairs on a slower host.

Beside indexed searches, reads were slow only on the connection that those used. Each search unpacked a common word's postings where it arrived, and was charged for them afterwards.
Charged first, it leaves for the lanes at once. Three of seven runs had been over 60 ms, and four then gave 8 to 12.

## Floods from our own clients

From Python, goodput at four times capacity had fallen to 4% with event loops and 17% with threads, and neither was normal within 5 s.

| Step | Event loops | Threads |
|---|---|---|
| The queue of a fixed number of callers wavers, and so never stood: it must now lose one in 16 turns. The grace now follows only a stall. | 33% | 37% |
| An event loop sheds its queue after 150 ms in place of 500, since a turn passes it twice | 53% | |
| Shedding emptied the queue, which deleted its party and all that it knew. A flood is now remembered. | 67, 73, 88% | 49, 38, 59% |

Threads pile up by thousands in the 0.7 s before a queue stands. A bound on that queue would help them, and fail one-off bursts that now just wait, so there is none.

## Stalls

Once a stall is told from a flood, the grace need not depend on `Lethe-Timeout-Ms`. No plain call failed in 18 stalls, where up to 47% had.
Two of three stalls then failed from the Go client, and marked refusals showed that all came from the node's sieve, which had no grace. At five eighths of the load, seven of eight stalls failed; with the lanes' grace, none of six.

These graces have a price, which I found too late to tell which of them causes it. With the nodes as the bottleneck and twice the puts for 4 s from plain callers, 16 to 44% of calls were late, against 3 to 7% before, when they had been refused.
A quiet tenant's turns took about 490 to 940 ms against 300 to 530.

The cause was the test for a stall. Where the nodes are the bottleneck every call takes over 400 ms, so the flood passed for one long stall. And the lanes gave their grace to callers without a timeout too.
A stall is now a leap in the waits, and those callers get a grace only after one. In floods of 6 s, late calls fell from 13% to between 2 and 6%.

That broke the stall of a node: 1 to 8% of turns failed. I suspected the new test, but a trace showed that they failed *during* the stall. Calls give their places back to ask other replicas,
so a silent node's queue has turns and grows, like a flood's. A node's silence now counts as a stall while it lasts. Seven of seven stalls of a node that led had failed, and then none of seven.

## Threads

At four times capacity, 16 Python processes opened a connection for each waiting thread, some thousands before the first refusal. One costs the gateway 95 µs from accept to close, mostly in the kernel.
For 2 s it did little else.

| | Goodput | Good turns in the five seconds after |
|---|---|---|
| As it was | 48% | 99% or more |
| A new connection counts 5 steps of a turn's 48, in place of 1 | 33, 40% | 96% or more |
| 12 steps | 38, 43% | 41 to 100% |
| 24 steps (`5f5b9a2a`) | 68, 70% | 84 to 99% |
| **Threads take 64 turns, as tasks do** | 67 to 84%, and once 20% | 98% or more, but for that run |

Holding connections back only moved their cost to after the burst. A thread waits at most a second for its turn, since all 64 may be stuck at one shard.
In the run of 20%, the gateway was idle and Python sent nothing. I suspect that 16,000 threads on four cores fought for their interpreters' locks, but did not show it.
