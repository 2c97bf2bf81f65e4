# Replacing a dead leader

**Problem.** A dead leader stalled its shards for 1.3 to 1.6 s, and for up to 5.6 s with 30 ms between zones. `.ci/outages` makes each fault.

| Where the time went | Then | Now |
|---|---|---|
| The follower's promise, which was also the failure detector | 900 to 1,000 ms | Killed: 70 to 170. Silent: 320 to 420. |
| A fixed wait, jitter, and the next tick | 100 to 500 | 0 to 20 |
| A split vote | 600 or more, and several in a row on slow links | None seen |
| The client's backoff | Up to 100 or 250 | None |

**The roofline** is the rest of the lease, and then a pre-vote, a vote, a first entry and the call: about 10 ms, or 130 to 180 with 30 ms between zones.
The lease must outlast the gap between heartbeats, so only more heartbeats could shorten it, and an idle node would pay for those.

## The design

The promise did two jobs, and is now two parts (`internal/raft/replica/promise.go`). The **bound** carries the lease, and nothing shortens it.
The **grace** after it is the failure detector, and the end of a connection cuts it short.

| Question | Answer, and why |
|---|---|
| Who chooses the bound? | The leader, in each claim, and the answer repeats it. A fixed 200 ms breaks P3 beside a leader of version 6, which counts on 900. It also leaves an idle leader, or one on a slow link, without a lease. |
| What if it shrinks? | The follower keeps the later end, since the earlier heartbeat's lease still runs. A restart waits the longest. |
| How long is the grace? | 250 ms, or six times the worst delay of the last ten seconds or so. A fixed one must be either slow on a quiet machine or jumpy on a busy one. |
| And if the follower was stalled itself? | It then waits one more heartbeat, once. Otherwise a stall of a whole host would elect anew in every group. |
| Is a refused connection proof of death? | No, a firewall can send one. The simulator catches that mistake in its eighth seed. |

Three rules have the first campaign win (`campaign.go`). A follower holds a call during the election, and then names the winner. It does not
serve the call even if it has won, since a read's validity has passed by then. Held calls take only memory that is idle, and no place in the client's lane.

## Measured

The longest read or put of the Go and the Python client, in five runs each. Six nodes and the load shared three cores of a busy machine, with
tests or the simulator running at the lowest priority. The earlier runs had 1,200 calls a second, and the later ones 1,800.

| Fault | Before | After | Before, 30 ms | After, 30 ms |
|---|---|---|---|---|
| Killed | 1.27 to 1.43 s | 0.10 to 0.19 | 1.54 to 4.82 | 0.47 to 0.52 |
| Silent | 1.50 to 1.62 | 0.38 to 0.52 | 1.54 to 2.93 | 0.73 to 0.86 |
| Paused | 1.53 to 1.59 | 0.35 to 0.84 | | |
| A zone loses power | 1.36 to 1.58 | 0.40 to 0.49 | 1.65 to 5.60, and one call failed | 0.68 to 1.10 |

The 0.84 came while a compiler ran on the same cores, which most likely had stretched the grace.

`.ci/outages busy idle` shows what that costs. The two builds alternated three times, with 512 callers on full cores, twice beside the simulator at
equal priority. A cluster's first 15 s include the planned moves of leaders that gather and part again.

| | Before | After |
|---|---|---|
| Elections in the first 15 s | 33, 27, 33 | 26, 26, 27 |
| In the next 15 s | 0, 0, 1 | 0, 0, 0 |
| Turns per CPU-second in those | 1,435, 1,163, 1,278 | 1,392, 1,248, 1,271 |
| An idle node's packets and bytes a second | 77; 12,105 to 12,161 | 77; 12,263 to 12,357 |
| Its CPU, in ms a second | 4.8 to 5.0 | 4.7 to 5.5 |

## What each step gained, and what went wrong

The bound, the grace, the turns and the held calls were built together, and not measured apart.

- **With those, silences still took up to 0.69 s.** The first guess was Python's new TLS connections. A trace of the slow calls showed puts that reached the
  winner before its first entry had applied. They were refused, and rested 250 ms. A new leader now holds them, which brought the worst of five to 0.52.
- **Some calls took just 0.50 s.** One that was sent right before the node's last answer found the node "at work" after 250 ms, and waited 250 more.
  It now looks again when that answer is 250 ms old: 501 ms became 270 in the test. The table was measured before this. Five more silences then took 0.36 to 0.47 s.
- **The rule for crossing pre-votes first went by a count of campaigns.** A leader that had lost touch still had a count of one, and so refused its successor
  for ever. The rule now holds only for a replica that is asking for pre-votes, and only in its first round.
- **With syncs of 3 s, nobody was elected.** A voter campaigned while its own vote waited for the disk. Jitter had hidden that. It now waits, as a candidate does.
- **A story of a test went stale.** The election came so soon that the old leader heard of it, and the planted bug survived. The story now cuts that path.

Not built: the control group's calls are not held, so a new process may wait 250 ms more for its lease. Erases still wait 750 ms after an election.

## A successor that dies

The first kill on a new cluster took 1.06 to 1.10 s in three runs of five, though the elections were as quick as ever. Leaders gather in those seconds,
and Raft drops writes for ten ticks while it waits for a successor. A node that died just after `lethe node leader-zone` showed the same: 1.09 s if killed, and 1.43 s if silent.

A leader now calls a hand-over off when its connection to the successor ends, or after 400 ms of silence. It gives up its lease as before. Ten first kills then took 0.07 to 0.25 s.

Silences still depend on the machine. Five took 0.36 to 0.49 s before that change, and eight more 0.33 to 0.46. After it, five took 0.39 to 1.44 s beside a storm of connections on other cores,
and eight 0.31 to 0.92 s while the host stole time. In the slowest two of those eight, all followers campaigned late together, which points to the grace.

## The rules in store version 7

| Rule | Value |
|---|---|
| A heartbeat goes out every | 100 ms; 250 to 300 ms from a node that has been idle for 2 s; 500 ms if it claims nothing |
| A follower that supports a claim refuses other candidates for the **bound** that it names | 170 ms; more from an idle node or over a slow link. 1 s at most, after a restart, and below store floor 7. |
| The leader's lease runs from that heartbeat's send for | 90% of the bound |
| The follower goes on refusing, unless its connection to the leader ends, for the **grace** | 250 ms, or six times the worst recent delay; 1.25 s at most with the bound |
| Followers then campaign in turn, apart by | 10 ms. Of two pre-votes that cross, the better log wins, and then the lower id. |
| A candidate asks for votes | once its term is synced |
| A leader that hears from no majority stops asking for promises after | 1 s |
| A leader hands over once its node is [sick](../docs/operate/operations.md#a-slow-node), or its sync has taken | 3 s |
| A new leader assumes that its predecessor granted a validity of | 750 ms, unless that one has said what remains |

A follower whose leader seems gone holds a call until it knows the winner (`internal/node/held.go`).
A transfer of leadership ends the lease for the rest of the term; reads are then confirmed by quorum.
A leader whose term ends tells the other replicas which validities have over 50 ms left, and grants its last reads no more than that.
Each shard has a preferred leader, which gets the shard back after it has been well for 3 s, or later if it was sick. That waits up to 10 s more while the leader is committing over 1 MiB.

While a node sends a peer bulk, and for 30 s after, heartbeats and votes take a second connection, so they wait behind no append.

A sick follower campaigns after the others. One that was sick in about the last 10 minutes passes a shard that it wins to a voter that was sick for less than half as long, unless it is the preferred leader.
A node without an [agreed time](../docs/internals/architecture.md#time) is handed no group. If it wins an election, it hands over to a follower that has one.
