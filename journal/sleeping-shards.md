# Idle shards sleep, and only news is reported

## The problem

The benchmarks had a dozen replicas on a node. The customer's node had 270, and one of a denser cluster 1,700.
At 110 turns a second, each shard then has a put every few seconds, or none. Yet every replica was visited all the time:

| What | How often |
|---|---|
| `Tick` and `Advance`, and ten more walks over all groups | Ten times a second |
| A report, built and compared by reflection | Ten times a second for each leader; sent as JSON once a second |
| A snapshot of Pebble and a seek in the expiry index | Every 400 ms for each leader |
| A claim, a promise and a lease, each in that replica's memory | Ten times a second for each follower |
| Its size on disk | Every 2 s for each leader |

The roofline for an idle replica is nothing. With every claim still in every heartbeat it is the coding of about 20 bytes, forty times a second for each shard.

## The options for heartbeats

| Option | Verdict |
|---|---|
| Skip only the ticks, and keep a promise and a lease in each replica | Not built. Six visits to cold memory for each shard and beat would remain. |
| A table of standing claims that both nodes keep in step, and a checksum of it in each heartbeat | Not built. It alone makes an idle heartbeat constant in size. But it needs a new form, a store floor, and a way back after lost or reordered mail, all under the lease. |
| **Send every claim as before, and match it against a packed list of sleepers** | Chosen. Nothing on the wire changes, so it works beside store version 6, and each heartbeat stands by itself. |

All that sleep towards one peer share one promise and one lease. A heartbeat first wakes each sleeper for which it does not
say exactly what that one expects, and only then renews what the rest share. A replica falls asleep only if it had its own part in the latest heartbeat.
So a sleeper holds just what it would hold awake. The shared lease is that of the latest answer, not the longest of all: an earlier answer may not have named the group.
A read checks the shared lease off the loop, and then checks that the same sleep still lasts.

Each method of a replica that could act on a promise wakes it first, so safety does not depend on the node's wake-ups. Progress does.
The simulator and the node's tests check after each turn that no sleeper has work, and no sleep lasts over a minute.
A node that is sick, short of space, without a time or about to stop keeps all its shards awake. So does a shard with a silent voter.

## Chores

- A sweep's next time is now worked out, where it was polled. The expiry index is read again only after the shard has changed, and less often the more replicas the node has: every 300 ms with 12, and every 7 s with 270.
  That delays only the deletion of a row whose bucket is earlier than any that was known. Erases do not wait for it.
- A shard is weighed again after a 64th of its limit has been logged, or after 100 ms for each replica on the node, up to a minute.
- Three sums over all shards' requests became one counter.

## What it gains

The nodes' µs for a turn, by `compare --shape fleet --rate 110 --owners 2000 --working 10000 --systems lethe --case turn --lethe 'BINARY --shards N'`. Each figure is one run.

| Machine and code | 12 replicas | 62 | 270 | 1,700 |
|---|---|---|---|---|
| Busy Xeon, before | 1,361; 1,570 | | 2,099; 1,865; 2,470 | |
| The same, with sleep and news alone | 1,425 | | 1,753 | 2,167 |
| The same, with rarer weighing and index reads, and heartbeats decoded into reused room | | | | 1,885 |
| The same, as it is now | 1,847; 1,599 | 1,759 | 1,918; 1,816 | 2,106 |
| Quiet EPYC, as it is now, ten clusters side by side | 1,747; 1,716; 1,642 | 1,696; 1,633 | 1,706; 1,667; 1,811 | 2,018; 1,844 |

The Xeon's runs drift by a fifth, so only those that ran together compare. There 270 replicas over 12 were 1.54 and 1.34 before, and are 1.04 and 1.14. 1,700 are 1.32.
On the EPYC they are 0.99 by the medians, and 1,700 are 1.07 and 1.18. The old code's runs there were cut off before they ended.

One thing failed. The list of sleepers first closed its gap at each wake-up, which took 4% of a node with 1,700 leaders. A sleeper now keeps its place.
What is left at 1,700 is the coding of heartbeats, the planner, and a `TimeEntry` when a read meets a row that has expired since its shard last logged a time.

## Reports

A shard's report is owed from a change until the control leader answers that its **applied** state finds no news in it.
That state outlives the leader, so a new leader gets no flood. The plan's trial sent a sixteenth of the shards in turn, which would delay a lost report by 16 s; an owed one goes again each second.

Three cases needed care. An older report may still be in the leader's queue, so an answer counts only a second after the change.
A leader that does not know a new shard finds no news in its report, so an answer counts only once the node's map lists the shard.
And a raise of the store floor can make an old report news, so a change of the fences, or of the shard's place in the map, owes it again.

`go test ./internal/node/controller -bench Second` feeds one real leader a second of check-ins from 300 nodes. It has the planner, but no network, log or disk.

| Shards | Every shard in each report | Only news |
|---|---|---|
| 27,000 | 350 ms | 63 ms |
| 3,400 | 46 ms | 8 ms |

Real processes then ran idle and empty, with no clients, each after 30 to 45 s to settle. The busiest is taken to be the control leader.

| Cores | The busiest, before | Now | The median node, before | Now |
|---|---|---|---|---|
| 30 nodes and 2,700 shards, on four cores of the Xeon | 0.11 | 0.04 | 0.015 | 0.006 |
| 300 nodes and 27,000 shards, on the EPYC's 32, in three stretches of 10 s | 0.43; 0.68; 0.59 | 0.22; 0.23; 0.23 | 0.015 | 0.006 |

In both of the large runs about five shards a second still changed leaders, and the control group had had 11 and 8 elections during the founding.
The goal of 0.1 cores is missed. The model explains 0.06. The rest was not profiled; the guess is the mail of a thousand check-ins a second.

Drain proofs stay in memory. With the larger shards below they are a quarter as large, and reading them from the disk would have put I/O into the state machine's queries.

## The size of a shard

A fixed 4 GiB was the plan. But a copy must fit twice into what a disk can spare, and takes 32 s at a move's rate. On a disk of 32 GiB that is a quarter of it.
A sixteenth of what the node holds was the next idea. But a new node holds little, and would split its first shards for good.
So the limit is a 64th of the node's rows and free space together, from 512 MiB to 4 GiB. A copy then needs about 3% of the disk.
The customer's node of 60 GB, on 150, gets 2.3 GB and about 62 replicas. That is still more than its dozen peers can rebuild at once, so a rebuild moves the same bytes over the same links.
The times of copies here come from their rate limit. No copy of a shard of that size was run.

One constant had been sized for shards of 512 MiB: a node fetched several copies at once from 2 GiB of room. Two copies of 4 GiB could then each
take half of the room that one needs, be given up together, and begin again together. Now the first drops the others when they have taken its room.

## The rules in store version 7

A shard with nothing to do **sleeps**, and no tick or heartbeat visits it (`internal/node/sleep.go`). Its claim is still sent, but all that sleep towards one peer share one promise and one lease.
A heartbeat renews those only after it has woken each sleeper that it does not name as expected. A write, a letter, a late heartbeat, a due chore or a new view also wakes a shard. A read does not.

Each node checks in with the control group's leader, at once if it has news, and gets back lease time and what has changed.
That is four times a second, and less often in a large cluster. A node that gets no answer also checks in through a neighbour.
From store floor 7, it reports a shard only from a change until the leader answers that its state has it, and again every five minutes.
Likewise, a session that gets no answer from that leader has another voter pass its call on (`internal/node/controller/relay.go`).
