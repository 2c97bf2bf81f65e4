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

## What is left

New connections now take turns with calls too. With that and the bound of 1,024, a quiet tenant's p99 beside twice the turns was 37 ms, where runs with neither gave 117 to 260 ms.
The run that was to tell the two apart was spoiled by a pause of the host.

I took the quiet tenant's slow reads beside 1,000 callers of one key for the storm of their connections, since the median was 10 ms. Pacing the connections left the p99 at 64 and 93 ms, so that
guess was wrong or incomplete. Through a second gateway it is 4 to 72 ms, so part is the nodes'. Replies pass no gate, and those of one slow sync come together; that is the next thing to try.

Plain callers at four times capacity still leave a gateway little but refusals to do. A third of its time is then in system calls.
