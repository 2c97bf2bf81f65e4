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

## The rules at store version 7

Whatever is scarce has a **gate**. Work enters while there is room, and otherwise waits. A gate that is under a quarter full costs a call two atomic operations.

**Who holds and asks least goes next:** among classes by weight, then among keys, then among a key's owners. Slow or large work holds more for
longer, and so pays for itself. Whoever is passed over earns credit, so nobody starves.
A write beside a flood of erases earns a third of their cost. So it waits for erases of up to three times its own cost, or until its deadline. What its touches only may store does not count there.

| A call that waits | When |
|---|---|
| Goes on waiting | The queue is what a burst, a stall or a failover has left, and shrinks. Control and bulk work always go on waiting. |
| Is refused at once, or within 50 ms | Its key's queue **stands**: it is 400 ms old, and has not lost one call in 16 turns during half a second. That ends a second after the last refusal. At `cpu` it also ends once the queue has been empty for 400 ms in all, with no 250 ms on end in which it was not. An owner with less in the queue than most still joins it. |
| Is refused | Its deadline has come |
| Is refused at once | 16,384 calls wait at the gate, or eight ninths of that for its key, or half for its owner. That half shrinks as the key's other owners queue. |

A call's deadline is its context's in Go, and the header `Lethe-Timeout-Ms` over HTTP. It travels on to the node.

### In a gateway

A request passes its key's rate and the first two gates before its body is decoded. Sizes are parts of `--memory-mb`.

| Gate | Holds | A call takes | For how long |
|---|---|---|---|
| `cpu` | 48 for each core. In each class, a key gets half. | 1, and 1 more for each 4 KiB or four operations, up to 12 | One **round**, which ends when a core has run out of work. So a call that waits for a node keeps nobody out. |
| `requests` | An eighth. In each class, an owner gets an eighth of that and a key five eighths, beyond the first quarter. Bulk gets half. | A 4,096th of the gate, its body, and 512 bytes for each operation | Until its reply is ready |
| `replies` | A quarter | 256 KiB, and 512 bytes for each record that it asks for. Once half is taken, a read first tries without. | Until the reply is being sent, also through MCP |
| `embeddings` | A sixteenth | The embeddings that the gateway computes for it, if over 64 KiB. It waits up to 30 s. | Until its reply is ready |

A **stall** is 200 ms in which no call arrives, 250 ms in which a node answers none, or a leap in the waits: 32 calls end together that took over 400 ms, and 200 ms longer than those just before.
For 3 s after one, and always at `requests`, a call with over a second left has a **grace**: it is shed only once its queue has stood for 1.5 s.
Outside those 3 s, a call without `Lethe-Timeout-Ms` has no grace, here or in the lanes below. It is also refused while its key has 1,024 calls for each core waiting at `cpu`.

Once `requests` is half full, calls to a shard that has been silent for 250 ms wait before the gates, and leave the rest to other shards.
They get `overloaded` only if waiting calls have three quarters of the connections, or of the room for bodies like theirs.

New connections take turns at `cpu` too, the oldest and the newest alternately. So do the reading of bodies over 64 KiB, and the closing of those whose caller has hung up, which a gateway notices within 200 ms.
A gateway lets a key spend its rate once for each node of the cluster, so it refuses only what the nodes would.

### On the way to a node

Each gateway and Go client has four **lanes** to each node, which are gates of 8,192 in the units of `cpu`. Every attempt waits for its turn, unless it only asks another replica while the first is silent.

| Lane | Carries | Its limit |
|---|---|---|
| `node_reads` | Gets and plain lists of up to 256 records | Falls while all of 50 ms of replies report a wait of over 15 ms at the node. It stays at 128 or more unless those waits pass 120 ms. |
| `node_writes` | Writes, and reads that renew | The same |
| `node_bulk` | Imports, writes of over 64 KiB, and batches of over ten puts. It has a connection of its own. | The same |
| `node_lengthy` | Erases, searches and other long reads | Stays |

In a gateway, an owner holds at most 64 of `node_reads` and of `node_writes`, and up to 64 more of an idle lane. So each gateway gives one owner about 64 small puts for each commit,
and 64 gets for each round trip to the node. With 50 ms between the nodes, 500 callers got 1,100 puts a second for one owner, and 4,600 over 200 owners. Batches carry more, and the Go client has no such window.

A node cannot see replies that queue on its own link. So a short read also counts as having waited if it takes 250 ms longer than the last minute's quickest.
Otherwise a slow link or disk narrows no lane. Calls that have waited take their lane's limit along to their shard's next leader.
A lane's queue may stand for 3 s before it is shed, which gives a node that has taken over shards the time to give some away. New calls go first meanwhile, and those with under a second left are shed all the same.

| A call is also refused, unsent | When |
|---|---|
| `overloaded` | The process has 16,384 calls under way, or 12,288 of one owner, or 14,336 of one key |
| `unavailable` | Its shard has served nothing for 4 s although it was asked, and 256 calls wait for it, or 512 for all such shards. Older calls past those numbers end too. |

### In a node

A node drops a call whose deadline has passed, and stops a scan at it. A write that is in the log is never shed.

A short read from memory passes no gate, so a flood of them queues in the node's sockets. Once calls have waited there for over 50 ms throughout 400 ms,
the node refuses such reads and writes of the keys that send most. If one owner sends most of a key's, only that owner is refused. One who sends under half of the owners' average never is.
Calls with over a second left are spared for the first 3 s, as in the lanes.

| Gate | Holds | A call takes |
|---|---|---|
| `memory` | 16,384 requests that are not answered at once, and fewer below about 220 MB of memory, down to 2,048 | Its size, of three eighths of the owners' share. Bulk takes at most half of what is free. |
| `log` | 256 KiB to 16 MiB of erases and small writes. That falls while they all queue in the logs for over 25 ms, as behind slow followers or a late write-back. | Its bytes, 1 KiB for each operation, and what its touches may store |
| `bulk_log` | 256 KiB to 16 MiB of bulk writes, by the time that is spare. One of any size can enter. | The same |
| `disk_reads` | 32 short reads that wait for the disk | One **lane**. An owner gets half of a gate's lanes. |
| `long_reads` | A search for each core, less one and those below | One lane |
| `costly_reads` | A costly read for every fourth core | One lane |
| `large_replies` | A reply of over 2 MiB for each 300 MiB of memory | One lane |
| `batch_reads` | The short reads of 4 to 32 batches that write, by the node's memory | One lane |
| `waiting_replies` | A sixth of the owners' share, for the replies of such batches. One that finds no room is read again in its turn. | Its size, up to half of the gate |
| `renewing_replies` | Half as much, for the replies of reads that renew | The same |

Nothing waits for `memory`, since a request that has arrived is in memory already. Beyond the first quarter, a call is refused if, in its class:

| Its | Holds |
|---|---|
| Class, if that is bulk | Eight times what is still free |
| Shard | Twice what is still free |
| Key, in that shard | Half of what other keys leave of the shard's share |
| Owner | An eighth of what other owners leave of the key's share. If they hold any, the call itself counts too, unless it is the owner's only one. |

Large calls of several owners can use up the share of their key or their shard. So each shard has a reserve of an eighth of what is free, for bulk calls of owners who have
no other there. Such a call may take half of what is left of the reserve, and counts against neither share.

A shard is **stuck** while its oldest entry has waited 100 ms, plus four times as long as the node's quickest commits take.
It then leaves the two log gates for one of its own, of 1 MiB, so that other shards lose nothing by it.

### Background work

Sweeps and conversions, re-keys, purges, backups and restores, digests, and the copies for moves share the time that a node's requests can spare.
Ten times a second, the node halves that part if any of these holds. Otherwise it all comes back within 2 s.

- Over one call in 50 has waited 5 ms for the node, or 25 ms in a log. Bulk calls do not count.
- A sync takes over 20 ms, and the node has calls.
- Write-back is behind.

| Each kind of work | Gets |
|---|---|
| Usually | An equal part of what is spare. |
| On a busy node | An eighth of the time. Where commits queue, its batches grow up to eightfold to reach that. |
| With a deadline, as sweeps and purges have | At least as great a part as it has used of its time |
| A sweep that is late | Twice as much of its shard's log as all else, up to 100 ms of work or 16,384 rows at once |

A shard whose batch queues for 25 ms holds up no other shard's. A voter that lags slows only its own shards.

### A re-key's pace

By default a node moves rows as fast as it can once it has had no call for 10 s. Beside calls it moves 3,200 a second, or two for every five calls if that is more.
The check reads 32 times as many. `lethe migrate throttle` sets a fixed pace, and `max` removes the limit. Where leaders have gathered, their node has the others' pace too.

At any pace it takes at most half of a node's cores beyond two, and one of a small node's. It gives way sooner than other work, down to an eighth of that:

- Over one call in 100 has waited 2 ms for the node.
- On Linux, the node's threads wait 0.2 ms for a core, on average.

A row costs each replica alike, so every node tells its shards' leaders what it can spare. A busy node slows only the shards that it holds.
While moved rows wait for its write-back, each leader sends it one batch a second.
