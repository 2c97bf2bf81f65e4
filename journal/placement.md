# Placing replicas with few peers

**Problem.** Loads should be even, yet a node should share shards with about a dozen others, since each peer costs a heartbeat.

| Option | Verdict |
|---|---|
| A ring, as at founding | A new node shifts every window, and load can only seep from neighbour to neighbour. Not built. |
| Move one replica from the heaviest node to the lightest | The two that stay gain a peer each time. Once they have their limit, nothing can move. Not built alone. |
| Also move a whole shard to another team of three | Chosen. It costs up to three copies, so gains are counted for each copy. |

Balancing stops at 10 peers. A node with fewer than 6 may push others to 14, so a newcomer always finds room and brings more
than it takes. Nothing has to take peers away again.

A move must narrow its gap by a margin, so each lowers the sum of squared loads and the plan converges. It looks at the 16
lightest nodes and 16 at random, and at a dozen sources for each.

**Measured** with `go test ./internal/control/placement -v -bench .`, on 400 shards whose sizes differ twofold and requests tenfold,
in three zones. Reaching 60 nodes in one step takes at least 1,140 copies.

| From 3 nodes to 60 | Most bytes, against the mean | Most reads | Most peers | Copies |
|---|---|---|---|---|
| All at once | 1.10 | 1.27 | 10 | 1,295 |
| Three at a time | 1.23 | 1.72 | 13 | 3,209 |

Growing in steps is the weak case: old teams are full, and leaders move only within a team. With requests that vary by 10%
from plan to plan, 30 nodes settle after 3 copies. One plan for 1,000 nodes took 8 ms with 4,000 shards and 56 ms with 40,000,
on a busy AMD EPYC virtual machine, so it runs off the node's loop.

**Real processes**, four nodes on that machine with a million records of 400 bytes, under `lethe bench --rate 1000`, one run
each, before copies were paced. No call failed or was wrong.

| | Took |
|---|---|
| `lethe node drain`, 13 replicas and about 1 GB, with its purge | 26 s |
| A new node, until it held 11 groups | 18 s |
| A killed node, until none was left, with `--replace-after 10s` | 28 s |

Three nodes with 96 shards, joined by 21 at once under `lethe bench --rate 200`, held 11 to 14 groups each after 60 s, with 10 peers
at most. No call failed, and the slowest put took 70 ms. Two earlier runs had stalled for 20 s and more, because every shard was resting
after its first move, and had puts of 1 s: a leader handed over to a newcomer that did not yet know that it voted. Now a node with
twice the mean load sheds resting shards too, and a leader waits for that commit to arrive.

**Pacing** was tried on half of that data and load, three runs each in turns. A drain took 11.1, 13.1 and 11.1 s without it,
and 13.9, 13.7 and 11.0 s with it. The p99 of puts meanwhile was 25, 160 and 212 ms against 318, 33 and 53 ms, but 15 to 109 ms
with no drain at all, since other work shared the disk. So no gain is shown. It is kept because it bounds the cost, for little.

## A zone that is out

Five minutes without a zone had every one of its replicas rebuilt in the other two: a third of all data, onto nodes that had just taken
over its load, and which grew by half. All of it moved back afterwards.

| Option | Why not |
|---|---|
| Wait while every node of a zone is down | They return one by one. The first would end the wait, and be sent the whole zone. |
| Wait for an operator | Shards would stay on two disks for as long as nobody looks. |
| Wait a day while most are down, and `--replace-after` more once most are up | Chosen. `lethe node remove` ends it sooner. |

The control group is still mended after five minutes, since it is small and may have lost two of its five voters.

## The leader zone

With zones in different regions, leaders should be near the callers. Each node could have preferred the voter in that zone by itself. But then the
map's first replica would no longer be the preferred leader, on which clients, balance and stalled moves all rely. So the plan orders that voter to the
front, which copies nothing. It stays there while its zone is out, so the shard returns by the usual rule. Leaders gather only within the zone.
`.ci/outages calm --round-trip 30`, twice each: the median read took 31.1 to 31.4 ms, and 1.0 with `--leader-zone a`. The median put took 61.3 to 61.6, and then 31.1 to 31.2.

## The rules in store version 7

The control group's leader plans once a second, in this order:

| Rule | Detail |
|---|---|
| Replace voters that are lost, draining or away | In another zone than the other voters, if one has a node up. A node that is slow or behind is chosen last. |
| Size the control group | Five voters in a cluster of five nodes or more, otherwise three |
| Spread a group over zones | As when a zone comes back |
| Lead from the leader zone | If there is one. Leaders are then evened out only within it. |
| Even out replicas | By count and bytes. A move must narrow a gap by more than 10% of the mean load. |
| Even out leaders | By their shards' ranges, and by the requests served in the last minutes, with a margin of 25%. No data moves. |

Nothing is evened out while a node is slow or behind, or within a minute of any split. After `--replace-after` of that, the plan goes on, since more
room may be the cure. Even then it gives a node that is slow or behind neither replicas nor leaders.
But above 1,000 requests a second for each shard, a node that leads for a slow or dead one passes some of its own shards on after 5 s.

| Limit | Value |
|---|---|
| Moves that the plan has a node send or receive at once | 2. Snapshots for laggards come on top. |
| The rate at which a node fetches them | 128 MiB a second, one copy at a time |
| A node's peers through shards | 10; up to 14 for new nodes' sake; more only if a repair has no other way |
| A shard is left alone for balance after a move, and all after a new control leader | 1 minute; 15 s. Not on a node with twice the mean load. |
| A newcomer that falls silent loses its place after | 30 s |
| So does one that is cut from a node of its group, if another is not. Such a node is then chosen last for | 5 minutes |

None of those waits is longer than `--replace-after`.
