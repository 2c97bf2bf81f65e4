# A stuck shard refuses no healthy one's calls

## The problem

With one replica behind, calls failed though their shards were well. `.ci/spiral` showed it before any change: 15,893 of 402,732 calls
failed with no fault at all, each after 10 s of `the node has no replica of this shard`. Three things added up.

| Cause | Change |
|---|---|
| A call that was answered `misrouted` forgot whom it had tried, and went back to the same node. | It asks the other replicas at once, as after any other refusal. |
| Each such answer fetched the map, up to 40 times a second, though it was the node that was out of date. | The gap doubles, up to 400 ms, while fetches bring nothing new. |
| A node's 16,384 places, and a client's limits, were by node. A stuck shard's calls took them all. | See below. |

## Bounds by shard

**In the node,** a shard holds at most twice what is still free. That is the dynamic threshold of a switch's shared buffer.
A fixed share was the other option. It must be small enough for the worst case, in which most shards are stuck, and then it refuses a single
busy shard on an idle node. With the threshold one shard gets two thirds, and 20 stuck ones still leave a 41st.

**In the client,** a gauge for each shard was the first idea. It was not built: every gauge of a node would see the same delay and allow
the same number of calls, so the queue would settle at a delay that grows with the number of shards. Instead a call that has gone unserved for a second
leaves its node's gauge. Such calls have one bound for the process, which only new calls to a shard that has stopped can meet.
Refusing earlier than 2 s would fail calls that a failover would have served.

That bound has [since been replaced](after-an-outage.md#a-call-with-time-left-was-refused). What remained: in those first 2 s nothing is refused, so over about 1,800 calls a second to dead shards still fill a gateway for as long as they wait.

A node that lacks a replica could have answered `not_leader`. That would help only clients of the previous version, and would make a real move take up to a second to notice.

## Splits and the planner

The meter counted attempts, so a stuck shard looked hot, and was split and moved, which made more snapshots. It now counts what was served.

- Replicas are weighed by bytes alone. Requests decide only who leads, as a mean over two minutes.
- A split waits for a voter that is down or behind, up to twice the size limit.
- Balance waits while a node ails or shards split. Waiting without end was wrong: in a large cluster something always splits, and a node that
  lags for want of room would keep new nodes empty. So the wait ends after `--replace-after`.

`TestBurstsAtOneNodeCopyNothingAndComeToRest` plans for 12 nodes for 30 minutes, while one node's shards count fivefold for 15 s a minute.

The changes on this page were not measured apart from each other on real nodes. The pages on [sick nodes](sick-nodes.md) and the others have runs without their rule.

## Two faults of the client's bound

- A stranded read had given its ticket back, and a lapse beside refusals then used it: a panic in the Go client, found by the simulator and the spiral.
- The mark of a stopped shard was cleared only by a served call. If the last waiting call gave up, it stayed, and that shard was refused during another's outage, with no call left to clear it. It now goes with the last stranded call.

## The spiral

[The figures](earlier-figures.md#one-replica-that-falls-behind) are from a quiet machine. Two runs with all the rules failed, and neither was repeated until it passed:

| Run | Failed | What is known |
|---|---|---|
| Half the size, at `4964bcb3` | 11,544, nearly all in the cut | Its load took 65 s against 32, and its p99 was 70 ms or more in every part. The machine's processors waited 215 s for their host in that pair of runs, against 16 and 62. No snapshot was installed. So the nodes were probably short of processor time, but no log was kept to show it. |
| Full size, at `5505abfa`, beside other work | 227, with no fault of the test's | One node logged syncs of over a second just then, on a disk that everything shared. Clients refused their own calls. |

In both, a client refuses at once what could have waited. One run at `0a855a30` on that second machine had no failure and no snapshot.
