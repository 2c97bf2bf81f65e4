# Calls after an outage

An outage of a few seconds failed calls for far longer, in three ways. In two of them replies queued while their validity ran, so that each was read again and the queue never cleared.
All runs shared a busy machine, whose speed drifted by a third. Every answer was checked, and none was wrong.

## A call with time left was refused

After a shard had been silent for 4 s, a process let only 256 calls wait for it. That kept a gateway's places free, but nodes that are down for 2.5 s leave their shards silent for just about that long.

| Option | |
|---|---|
| 8 s in place of 4 | It only moves the cliff |
| Refuse new calls when room is short | A dead shard's old calls would have the room, and a failover beside it none |
| A share for each shard | With a hundred dead shards, a failover gets a hundredth |
| **The oldest give up when room is short** | They have the least time left, and a short outage is waited out beside a long one |

The second and third were rejected on paper. Such calls have a room of their own, so they hold no place of another call. A gateway gives it 2,048 places, and keeps further calls before its gates from a quarter full, where it was half.
That margin is for the four calls a second that still try each silent shard.

**Cost.** A call for a shard that stays dead fails after 10 s, or up to 20 s in a busy gateway, where most failed at once. A process may hold 32,768 calls, and not 16,384.
`TestCallsThatPileUpCostFewLooks` then failed, since it had counted on half of its calls being refused. So where over 256 wait, each makes its own rounds more seldom.

## Our HTTP client

**Method.** Six nodes, a gateway and `lethe bench --http` share three cores, in an open loop of 5,500 calls a second for 20 s. Two nodes are killed, and started 2.5 s later.

| | The longest call, s | Failed calls |
|---|---|---|
| `8f6e57b7`, in turn with the last row | 10.8; 35.0; 29.4 | 20,291; 22,941; 44,032 |
| The rule above, and 4,096 connections that are all kept | 4.8 to 26.1 | 0 to 30,338 in seven runs, with a median of 11,969 |
| That, and a long validity for a second after a lapse | 13.9 | 1,164 |
| That with a window of 256 calls, and no long validity | 4.6 | 0 |
| **A window of 512, the long validity, and up to 10,000 connections** | 4.3; 4.5; 4.4 | **0; 0; 0** |

The client dialled for each waiting call and kept 1,024 connections, so it took 2.5 of the three cores. **The wrong guess** was that keeping them would be enough.
But 4,096 calls under way are 750 ms of work, which is the longest validity. Half of all replies lapsed, and the gateway shed what the client sent twice.

So calls wait before their clocks start. One that takes over 250 ms leaves the window, or calls for silent shards would fill it. At 7,000 calls a second, in two runs each:

| Window; long validity | Replies that lapsed | The longest call, s | Failed calls |
|---|---|---|---|
| 1,024; no | 53,314; 24,773 | 29.8; 6.6 | 6; 0 |
| 1,024; yes | 3,519; 2,371 | 6.8; 5.2 | 0; 0 |
| 512; no | 10,193; 12,145 | 6.9; 8.0 | 0; 0 |
| 256; no | 5,470; 2,762 | 6.0; 8.2 | 0; 0 |
| 256; yes | 1,097; 707 | 13.4; 5.0 | 0; 0 |

A narrow window lapses least, but passes only four times its size of slow calls a second. The gateway's shedding needed no change.

**Cost.** For a second after a lapse, an erase of an owner whom this client reads waits up to 750 ms. `lethe bench --http` has at most 512 quick calls under way to a gateway.

### Python and TypeScript

The same outage, with gets and puts over 500 owners for 12 s from one process, in two runs each. They have neither fault, and are unchanged.

| | Calls a second | The longest call, s | Failed | Dials, with the nodes' own | Calls over 1 s |
|---|---|---|---|---|---|
| 1,000 threads | 1,500 | 3.8; 3.9 | 0 | 751; 741 | 25%; 26% |
| asyncio | 3,000 | 3.8; 4.0 | 0 | 228; 229 | 28%; 28% |
| TypeScript | 5,500 | 3.9; 4.1 | 0 | 229; 244 | 32%; 36% |

That last column is about all calls of the outage, for any shard. An event loop has 64 turns, and calls for silent shards soon hold them all. That is not mended.

## A Go client behind a slow link

[One load machine](real-machines.md#i-the-story-again-on-starved-hosts) went on failing calls for 140 s, and took in half as much again as the others. Its link was a tunnel, and so as short of cores as it was.

**Method.** 28 stand-in processes on one core make 2,400 calls a second to 24 nodes. Their link carries one and a half times that, and is cut for 6 s.

| | Failed calls | Afterwards |
|---|---|---|
| Before | 47,884 in 40 s; 29,499 in 24 s | The link stayed full and the median read took 10 s, until its cap was lifted |
| An intake that `Gate.Observe` steers | 13,694 | Still slow after 24 s |
| A window that follows round trips, narrows when no node answers, and sheds a standing queue | 7,636 | Calm after 8 s |
| The same, with no shedding | 4,174 | Calm after 16 s |
| **And repeats go first** | 3,646; 4,262 | Calm after 16 s |

**It fed itself.** A lane narrows for one node's queue, but this queue is behind all of them, and a process has only a few calls for each. In virtual time, with 120 nodes and a load of two thirds, no call was ever served again.
So short reads now pass [one gate](../internal/session/intake.go) for the process, once most replies of several nodes come too late. With 1.3 or 3 times the load that the link carries, it then carries only valid replies.

- `Gate.Observe` raises a limit by the clock. The first replies of a burst are quick, so it rose to thousands before the delay showed.
- In virtual time, what was sent during a cut of 4 s took 6 s more to come back. So the intake also narrows while no node answers.
- Shedding ends the backlog sooner, but refuses calls that have time left. Without it, calls wait 9 s in a lasting overload before they are refused.

**Short of cores alone,** at 6,000 calls a second on the one core and with a wide link, the old client recovered too. It failed 2,800 calls and then took in 93 MB a second, and the new one 144 and 65, in one run each.

**What still fails** are calls whose 10 s run out in the backlog, which a link with half to spare needs 12 s to clear. Writes pass no intake. It has not run on that machine's kind of tunnel.
