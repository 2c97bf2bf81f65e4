# Rounds and gathered leaders

At 1,000 turns a second a put was mostly alone in its sync and its mail, and so cost the three nodes 300 to 500 µs, against 84 at peak.
[Rounds had been removed](replication.md) for their latency. They came back for the writes whose callers did not seem to feel it, and are now [only for those who ask](#the-caller-says).

## What each gains

`bench/compare`, shape `concurrent`, three cores for the servers and three for the clients, on a busy virtual machine with a shared disk.
Each run is 8 to 10 s, in alternating slices of 1 s, and was made once. Compare only within a run.

| Run | Variant | Turns per CPU-s | Servers' µs a turn | Put p50, p99 in ms |
|---|---|---|---|---|
| 1 | Neither | 1,549 | 424 | 0.5, 6.8 |
| | Rounds alone | 1,623 | 405 | 0.5, 7.9 |
| | Gathering alone | 1,644 | 388 | 0.5, 7.2 |
| | Both (`07b3610b`) | 1,882 | 316 | 1.9, 9.5 |
| 2 | Neither | 1,107 | 576 | 1.1, 8.0 |
| | Both (`07b3610b`) | 1,247 | 461 | 2.8, 12.9 |
| | Valkey | 996 | 385 | 7.8, 15.8 |
| 3 | Neither | 942 | 661 | 0.8, 29 |
| | Both | 1,148 | 495 | 1.8, 8.4 |
| | Both, and owners whose turns overlap may wait (kept) | 1,179 | 463 | 4.7, 89 |
| | Valkey | 864 | 430 | 8.1, 22 |

Rounds alone gain little, since a third of the load is too thin for them to pay. Other programs wrote gigabytes just before run 3, so its p99s are unsure.
Its last step gains 3%, which is within the noise, for 3 ms. It is the first thing to undo if a quiet machine shows no more.

## Ending by the mean wait

At 333 turns a second there were hardly any rounds, since too few earned their credit. At high rates a busy owner's turns interleaved, so its second write
found the read used up, and ended the round. Now a round ends by its writes' mean wait, earns credit sooner, and an owner's reads are counted.

| Shape, on a quiet machine, one run of 7 s each | Turns per CPU-s, before | After | Put p50 in ms, before | After |
|---|---|---|---|---|
| `light`, twice | 482; 473 | 507; 509 | 0.9 | 4.6; 4.7 |
| `concurrent` | 1,048 | 1,100 | 4.5 | 4.7 |
| `concurrent`, 6,000 turns a second | 1,491 | 1,557 | 3.6 | 5.4 |

"After" also had cheaper cold reads, kept goroutines and a quicker check of JSON. Alone, on a busy machine, the rule gave 2% in `light` and nothing in `concurrent`.
A round could last 7 ms in these runs, and now 6, for the sake of the median put. With a mean of 3 ms, 400 writes a second kept losing their credit. I had expected 11% in `light`. But a round of three puts mostly
holds three shards, and each pays for its own Raft step and apply.

## Who may wait

A node cannot see whether a caller waits for each write: a gateway's lease and connection are those of all its callers. It can see an owner's
calls. So only a write that ends a turn may wait; [the rules](../docs/internals/architecture.md#rounds) have the one kind of loop that this mistakes for turns.

A serial caller beside 1,000 turns a second, medians in ms of three runs of 2 s:

| Caller | Before | `07b3610b` |
|---|---|---|
| Puts over 100 owners | 0.53 to 0.76 | 0.61 to 0.93 |
| A get and a put on one owner, through a gateway | 0.89 to 1.23 | 0.93 to 1.25 |

But their p99 had gone from 1 to 5 ms to 8 to 22. Redirects and the disk were wrong guesses. A flag for the whole node held proposals back, so a round
that began in the turn in which the last had ended also held that one's writes, until a tick. Now each proposal is deferred by itself.
After that, two alternating pairs gave the puts a p99 of 5.7 and 4.1 ms without rounds, and 3.6 and 12.0 with them. The last ran while every flush of the
shared disk took nearly three times as long. This wants a quiet machine.

## The caller says

The guess was wrong for the main case. A turn's last put was the one that waited, and a program that awaits it before it answers its user felt all 4 ms.
Now a write leaves at once, unless its frame is an `UnhurriedFrame`. That deleted the tables of owners' reads and writes, the credit, and the rule of the mean wait. `45f81dc6` is the last commit that has them.

| Option | Verdict |
|---|---|
| A flag in the request's body | No. The body is logged, and the flag has no meaning there. |
| Keep the credit, so that a lone unhurried caller meets no round | No. The caller has said that the wait is free, and the rule is then one sentence. |
| Rounds of 6 ms, as before | 8 ms is what Valkey's driver waits, so the two compare at the same wait. |

[Performance](../docs/performance.md#data-in-memory) has both ways' figures.

The cheaper puts that were planned beside it were not built. In a profile of `concurrent` without rounds, request ids were 2% of the nodes, the look for the name 2%, bare acknowledgements 3% and the sync's count 1%.
No function of ours had over 3%. Fewer shards at the founding would gain only in the benchmark, since a real node has dozens.

## Gathering

It is no order of the control group. A node says in its heartbeats' answers that it invites, and leaders use the transfer that returns a shard
to its preferred node. So it keeps the rules for sick nodes, and a node gathers only shards that it already holds. It goes by processor time,
since a rate of requests says little of their cost. It was not measured beyond three nodes, or near the highest rate.

Killing node 1 at 1,000 turns a second, once each way: every call was answered. The longest took 1.36 s with leaders spread and 1.53 s with
them gathered, and read p99 was 1.07 and 1.26 s. Gathered, that loss pauses every shard.

## Heartbeats behind bulk

A batch of 7 MB takes over 2 s at 25 Mbit/s, and a lease lasts 0.9 s. A second connection for appends would reorder them, and have Raft send them again.
So heartbeats and votes take it, and only after bulk: otherwise they share the mail's system call. Mail may be reordered by definition, so version 4 needs no change.

That left `TestALargeBatchIsSavedOverSlowLinks` close to its 10 s a batch, and it failed once when the leader changed. I had expected 3 s a batch, which was wrong:
a batch crosses two links in turn, so the least is 4.5 s. The links' counters and the sockets' queues showed the rest. The client took the leader's
silence for a fault, and sent all 7 MB to both followers, where the copies halved the append's share of the link. It also repeated them to the leader.
Raft sent nothing twice.

| Step | Runs | Five batches | MB into a node (35.4 are needed) | A batch that meets a handover |
|---|---|---|---|---|
| Before | 1 | 32 s | 64 to 71 | Not measured |
| Scouts, a later repeat, and no handing back while over 1 MiB is unapplied | 3 | 24 to 27 s | 35.4, or 42.4 into a leader that hands over | 7.0 s |
| Scouts also leave while the node counts as at work | 10 | 24 to 26 s | The same | 5.9 to 6.2 s |

The three changes of the second row were not measured apart. Other batches take 4.7 to 5.3 s.
A scout is a `Recall`, which version 4 serves too. Only waiting longer before the copies would have been simpler, but a large write would then wait out a leader that hangs.
Still wasted: a write that is on its way to a former leader is sent to its end.

## Syncs for a burst

At floor 5, bursts of 50 puts took 324 syncs for 2,700. Their owner was not cached, so each put's look took a lane, and they came back in waves.
An owner's writes now share one look, and the test keeps to its bound of one sync for ten puts.

## Not tried

Rounds aligned among nodes, fewer settings of timers, the bare TCP acknowledgements on mail connections (16 µs a turn before rounds), less work in
Raft's Ready, and the collector's settings.

## Gathering in store version 7

Under light load, leaders **gather**, so that more writes share a sync. A node invites them once it has been well for 2 s,
with 100 requests a second or more, while it and its peers use under 0.4 cores each. A shard then prefers its voter with the lowest id, if that one invites.
The node gives them back when it is sick or uses 0.8 cores; with one core both limits are halved, and a re-key may add a core, up to 40% of the machine's. It then invites none for 30 s, and for four times as long
after each repeat, up to an hour. The loss of such a node pauses all the shards that it holds for one election, not a third of them.

## Gathering at the rate of a day

The threshold was 200 requests a second. A turn whose reads leave together is two requests, so a node of `day` gets just 200, and chance decided.
Five clusters with `day`'s data ran side by side on a quiet 32-vCPU EPYC, each on five cores, three times. The figure is the plain turn over 50 s.

| µs a turn | Leaders gathered | Spread |
|---|---|---|
| `8f6e57b7` | 1,616; 1,573 | 1,669 |
| With this version's bug fixes (`615c1bc2`) | 1,528; 1,561; 1,665 | |
| And a threshold of 50 | 1,531; 1,508; 1,580 | |
| `Unhurried`, threshold 200 | 1,374; 1,478 | 1,495 |
| `Unhurried`, threshold 50 | 1,389; 1,381; 1,410 | |

At 200, leaders gathered in seven of nine stretches after a restart, and in none of nine after a load. At 50 they had gathered, or were gathering, in all twelve.
The guess had been that they never gathered in `day`, so the gain is smaller than hoped: about 5%, and only in the runs that had missed it. It is net of the disk, since one node's cache then serves
all reads: a turn reads 62 KB, not 32. The threshold is now 100, since nothing was measured at lower rates, and that is far enough below 200.
A backup still makes the host busy, so leaders are spread through most of `day`'s chores.

**At full size the threshold changes nothing.** A node of the stand-in gets 1,100 requests a second, and could invite before. A node's death pauses at most the 12 shards that it holds, as before.
What a lost zone pauses depends on the ids. This table is computed from the founding map of 300 nodes and 1,200 shards, if every node invites; it was not run.

| The ids go | Shards that each zone leads | Nodes that lead 12 shards, not 4 | Nodes that lead none |
|---|---|---|---|
| To the zones in turn | 407, 398, 395 | 1 | 2 |
| In turn by machines of five nodes | 968, 136, 96 | 61 | 122 |
| In a block for each zone | 1,200, 0, 0 | 100 | 200 |

So a large cluster gets either no gathering or a zone that leads most shards, and `day`'s three nodes stand for the latter. The manual now says to deal the ids in turn.
Choosing the host by the shard would spread the hosts over the zones. It was not built: beside a build that prefers the lowest id, two nodes would hand a shard back and forth, so it needs a new store floor.
