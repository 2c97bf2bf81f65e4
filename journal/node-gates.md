# Gates in the node, and one pacer

## The problem

A node had seven throttles, each written for one bug. Two refused all of a shard's puts: one after a second of backlog, one behind a slow sweep.
Beside 32 callers who put 1 MB, a quiet tenant's read p99 was 590 to 919 ms, and up to half of its calls failed. Six kinds of background
work rested for 1 to 9 times as long as they worked, on an idle node as on a flooded one.

Figures are from three nodes and a gateway on five cores of a shared host, in steps of 4 s. The gateway's gates changed at the same time, and
**the rules were not measured apart**, except where a table says so.

## The log

A log is first come, first served, so fairness is only possible before it. It must then be short.

| Option | Verdict |
|---|---|
| A gate for each shard | Not built. A tenant who floods a hundred shards would have a hundred windows, on one loop and one disk. |
| One gate for the node | A stuck shard would fill it. So a stuck shard leaves it for a small gate of its own. |
| Stuck after a fixed time | Not built. In a deep overload all shards would leave. It is relative to the node's quickest commit. |
| Bulk writes as a class of that gate | Not built. The limit follows the *least* wait, which quiet puts in other shards keep low while megabytes pile up. Bulk has a second gate, sized by the pacer. |
| Refuse puts behind a late sweep | Removed. Each row now costs 1 KiB of a gate, and a late sweep takes twice what all else does, so writers cannot outrun it. |

The limit follows a commit's time less what its syncs take. On a flooded node those seemed slow too, and the gate mostly stayed wide open. It now goes by the lowest recent sync.
In two alternating pairs at twice capacity, with three nodes on one core:

| Allowance | Good puts a second | A quiet tenant's turn, p99 in ms | An erase |
|---|---|---|---|
| The latest sync | 9,170 and 9,010 | 468 and 458 | 404 and 408 |
| The lowest recent one | 6,957 and 9,802 | 389 and 345 | 271 and 310 |

The run of 6,957 had also met a stall of 0.9 s at half load. Two pairs do not show whether the shorter log costs throughput.

## Memory, and short reads

A request that has arrived cannot wait for memory. So that is no gate but a dynamic threshold, which was already the rule for shards and for the control
group's queue. A bound on a tenant over all shards was dropped: one tenant's twenty stuck shards would refuse its healthy one.

Short reads queue in sockets. To put them through a gate would cost each a goroutine just when there is no time. Instead the transport dates bytes by the
clock readings that the event loop makes anyway, and one `ioctl` when a read fills its buffer. That is right within a factor of two. The same figure steers
the sessions, the pacer and the shedding. The shedding was only tried in a model, since one gateway's lanes keep a socket short.

## The pacer

It has one number, the part of the time that is spare, which halves under strain and comes back in a line. The floor is an eighth for each kind of work and not
for all, as it was, so four kinds at once take half of a flooded node. Pebble's own compactions are not paced: beside the 1 MB puts they and its flushes were a third of the nodes' time.

## What went wrong

- **Only waits for the loop counted as strain.** Behind slow followers the loop is idle, so bulk writes kept their 16 MiB, and small ones filled the memory behind them. A wait in the log now counts too.
- **With no strain there is no rest.** A sweep of a shard that is being restored changes nothing, and was logged without end. A batch without rows now waits 25 ms.
- **Bulk writes that wait for a laggard** were first left to the memory's rule. A flood was then refused for one slow follower, so they again pass once a third of the room is taken.
- **A threshold for calls for the status** refused 60 modest keys. They keep a fixed share each.
- **Gates read the clock under their lock,** where the simulator paused a task and stopped for good. The first 140 seeds did not show it.
- **A quiet owner was shed with its key's flood** where turns were slower than 50 ms, as seed 140 showed. Half of the owners' average queue is now spared of each. With a flood in every seed, 5 of about 400 still failed once the queue had been shed short, so among fewer than 16 owners each keeps one call.
- **The simulator's first check of starvation** timed a lone caller's answer. An erase also waits out validities, so it now watches turns at the gates. It also showed that seven flooding owners of one key and shard get that key's eighth owner refused for memory. That stays a limit, and the flood has three.
- **Its second check** allowed any class 128 of the flood's answers, though gates share by cost. One seed in about 1,000 failed it: 200 touches cost 1,800 KiB, a call of eight erases costs 8, and the touches earn 4/12 of that. So up to 675 calls rightly go first, or 4,875 below store floor 5, where a touch costs 65 KiB. A strict share by weight would be two thirds of that. That one pair now has this bound, and the flood goes on until it is reached.

## Where it ended

One run at `e8e93041`, with plain HTTP callers. The nodes share one core in the first table, and two in the second.

| Load | Goodput of turns | Of puts | A quiet tenant's turns that failed |
|---|---|---|---|
| Twice capacity | 103% | 102% | None |
| Four times | 90% | 90% | None beside turns, 2.2% beside puts |

| Noise | Searches | One key | Erases | Export | Import | 1 MB puts |
|---|---|---|---|---|---|---|
| A quiet tenant's read p99, ms | 5 | 26 | 40 | 7 | 18 | 44 |

Two earlier builds did worse, with puts at 42 and 48% at four times, and once 60% at twice, while the load ran out of connections. The quiet tenant's turn still takes
0.4 to 0.5 s at p99 at twice capacity. Eight elections fell into the flood of erases, and none in three earlier runs. They failed no quiet call, and their cause was not found.
