# When a node gives up its shards

**Problem.** A node that answers slowly led on. It gave way only if one sync took 3 s, or if its log had a queue for 5 s, so a lossy link or a starved processor
went unseen, and the status said that the release could go on. Leadership also returned shard by shard to a node that was still behind in others.

## The rule

Each node measures five waits, tells its peers with each answer to a heartbeat, and is sick while one is long and four times its peers'. The node decides, since
it alone sees all its shards. It refuses shards with a word that version 4 already had (`Strained`), so it can pace their return without the leaders' agreeing on anything.

| Option | Verdict |
|---|---|
| Fixed limits, such as a second of slow syncs | Tried first. Three tests failed, since a cluster whose disks are all slow changed leaders in vain. |
| The control group judges | Not built. It hears of a node four times a second at best, and may itself be led by the sick one. |
| A trial, as before: hand over, and see whether the successor does better | Deleted. It needed 5 s of refused puts to begin, and 5 minutes to end. |
| Each node compares itself with its peers | Kept |

## What the first version missed

It passed every test on simulated delays, and on real nodes it saw nothing. Three nodes served 1,000 calls a second from `lethe bench`, and one had a fault for 45 s.
Eight such clusters ran at once on ten cores of a busy machine, old and new side by side. Each figure is of one run, and is the p99 in ms from 10 to 40 s into the fault.

| Fault | Version 4: read, put | Its own average round trip | With the peers' account of the link | With late heartbeats counted |
|---|---|---|---|---|
| 5% loss | 200, 64; leads on | 113, 54; leads on | Leads on | 6, 10; gives way after 8 s |
| Runs for 5 ms in each 100 | 94, 103, and 9% of calls fail; leads on | 94, 102, and 19% fail; leads on | 71, 8; gives way, takes back, gives way | 32, 97; gives way after 14 s, and stays away |
| None | 5, 8 | 3, 31 | 2, 7 | 5, 16 |

The two middle columns had loss in only one direction on the connections that the node opened. Nineteen busy loops on the node's core raised that read p99 to 23 ms at most, and it led on in both versions.

- **A node cannot see its own pauses.** It sends heartbeats while it runs, and has the answers before it stops again. Only its peers saw 40 ms. So each tells the other what it measures.
- **An average hides loss.** TCP repairs most losses quickly, and the mean was 3 to 7 ms. The harm is in the rare stop of 200 ms, so those are counted.
- **A node without shards looks better.** Its average fell from 40 ms to between 17 and 29. So the limit went from 30 ms to 20, after these runs, and half the limit prolongs the probation.
- **An outage is not slowness.** After a cut the averages stood at a second, and the node was called slow for 15 s. They now begin anew.

## Who takes the shards

Leading may be what slows a node, and then its successor falls sick in turn. So an overworked node hands over only to one that is well, or back to the preferred leader, and each relapse
makes the probation four times as long. That is looser than the old trial's 5 minutes, which kept a node idle for as long after any hiccup. A slow disk is as slow for a follower, so its shards go to anyone who can lead.

In two runs of the spiral, the node with half a core had recovered, won half of a cut node's shards, and then led 12 and not its 8. Clients refused 144 and 236 of their own calls, probably to that node.
The first answer was to have a node that has lately been sick campaign last. That failed: it still won four of seven, likely with the longer logs, only 400 ms later, and 48 calls were refused in a run at half the size.
It now campaigns as any other, and then passes on what is not its own. The next run at that size had no failure. One at full size, with a load average of 100, had 180 refused in the cut. A stall of the shared disk had made
other nodes sick too, and they passed shards on to the slow one: a winner did not know which followers had been sick.

Two changes followed, and were measured only together. Each node now says for how long it has been sick, and a shard goes only to one that was sick for less than half as long.
That order also ends any passing to and fro, so the rule about invited leaders went. And clients began to refuse within 50 ms of a queue, while a slow node takes 3 s to give way:
so for 5 s after a failover a client allows that node 1,024 calls.

That the order ends all passing to and fro was wrong, and the change went in without a run of the simulator. A move hands the lead away from the node that it removes, and a once-sick leader
handed it back: 2,800 times in 145 s on real nodes, and 3% of seeds stalled. A shard now goes only to a voter that is to stay.

The poll that asks whether a successor would win without the leader was at first used for all. With one replica down it can never succeed, and a full node that had won an election kept its shard. Only a slow disk needs it.

## By itself

In one run of `.ci/spiral` at `5bb2c39c` no call failed, and the put p99 beside the slow disk was 537 ms, since that node gave way within about 2 s. In one with only this rule
switched off, 230 calls failed then, and that p99 was 8,913 ms.

## A node that is far away

It was sick for good, and the release's verdict stayed `wait`: on three real nodes, with round trips of 120 ms to one, also after each restart.

| Option | Verdict |
|---|---|
| It leads nothing, but the verdict ignores it | Not built. The planner and the alerts would each need the same exception. |
| Slowness that has lasted for minutes is excused | Not built. Each restart in a release would begin those minutes anew. |
| A trip counts for what exceeds twice the quickest of the last 2 to 4 minutes | Kept. The first answer gives the distance, and loss or a starved processor leave the quickest trip short. |

The same nodes then said `go` throughout, and the far one led its share. The price is that a link which is evenly slow for over 4 minutes gets its shards back.

## The slowest links were not sick

With round trips of 600 ms, 900 ms and 1.2 s a node led on, though past 750 ms it can serve no read. There were two causes. A leader takes a follower whose answers need 500 ms for unfit, so a
sick one saw no successor; it now blames its own end. And a trip of a second counted as an outage, which only silence now does.

## A shard that slows any leader

With a probation of 10 s it had 6 elections in the first minute and 6 in the next four, where the old trial allowed 4 and none. A longer probation would idle a node after any hiccup.
So the 5 minutes now bind only the pair of a node and another's shard that it led while sick, and the old bound holds again.

## The rules in store version 7

Each node compares five waits with those of its peers, the nodes that share a group with it. It is **sick** while one is long, and also four times as
long as at most of them. So a cluster that is slow everywhere changes no leader.

| The wait | Is long at | For | `lethe status` names |
|---|---|---|---|
| For a sync | 100 ms | 0.7 s | The `disk` |
| For the answer to a heartbeat, from the median peer | 20 ms more than twice the distance | 3 s, or 1 s if it takes 500 ms | The `network`, or the `processor` if the node's own timers are late |
| For single answers that are 80 ms later than usual, as on a link that loses packets | More than three in about 30 s | | The same |
| Until a committed entry is applied, in a shard that it leads | 250 ms | 5 s | The `disk` |
| Until it has applied what a leader has | 2 s | | The shards in which it is `behind` |

The others, but for the last, are averages over a second or two. A sick node hands each group that it leads to a voter that is well. If its disk is slow, any voter will do that a majority without it would elect.
If it hears them too late for a hand-over, it stops leading, and they elect one of themselves.
It goes on voting. Meanwhile the status says `wait`, and lists each shard's replicas that are `not_current`.

A busy node, which uses over 0.4 cores, may only have too much to do. It is sick after 1 s of a wait that is four times the limit. Unless its disk is slow, it then gives up
a quarter of its shards each second, for as long as that wait stays long.

The node takes its groups back, two a second, once every wait has been under half its limit, or near its peers', for 13 s. A relapse within 10 minutes makes that 43 s, then 163 s, and then 5 minutes.
Until it has them all, the status calls it `recovering`, and it is given no new replica.

The **distance** to a peer is the quickest round trip of the last 2 to 4 minutes. So a node in a far region is well, and leads its share. A link that becomes
longer for good makes its node sick for at most that long. Round trips must stay under 200 ms, or the node has no agreed time.

A node that falls sick while it leads another's shard is not handed that one again for 5 minutes. So a shard that slows any leader goes round once, and then stays.
