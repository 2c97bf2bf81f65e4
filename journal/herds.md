# A fleet's calls during an outage

**Problem.** The stand-in ran on 60 storage machines, with 2,000 processes and 333,000 calls a second. Each process meets a shard about once a minute.

- With one zone cut off, a machine rebooted. Its 60 shards had leaders again after 8 to 10 s, and yet served almost nothing for 20 s more. 155,000 calls failed.
- While a zone was cut off, read p99 stayed at 285 ms. When it was the zone with most leaders, the median did.

## What the run showed

The rebooted machine took 56,000 packets a second while its nodes were still opening, against 17,000 when calm. Its partner took 45,000, against 15,000.

| Cause | Why |
|---|---|
| Every waiting call polled | One call asked for all of a shard's, but the others left it to that one for only 1, 2, 4 and 8 s. And a process had only one turn waiting for each shard. |
| Each poll dialled the node that was opening | It accepts and closes, which no backoff counts as a failed dial |
| The backlog left at once | The machine then sent 150 MB a second, over twice its calm rate, while calls went on failing. Reads waited up to 4 s at a node, and a reply that takes 750 ms has lapsed and is asked for again. No lane stops that: each process has far fewer calls than the narrowest holds. |

**A wrong guess** was that leaders refused calls because their leases lapsed. A leader without a lease already serves by a round of heartbeats.
It refuses, and logs `leading` again later, only after a whole second without an answer. That rule is unchanged.

## The design

| Change | Where |
|---|---|
| Once a replica knows of no leader, all of that shard's calls but one wait, and send nothing | `internal/session/leaderless.go` |
| That one sends a *patient* attempt, which the replica holds for up to 2 s, until it can name a leader. It dials nobody meanwhile. This needs store floor 7. | `internal/node/held.go` |
| The backlog leaves oldest first, through a window of as many calls as the process makes in 250 ms. By Little's law that bounds the queue for a fleet of any size. Answers within 40 ms widen it. | `internal/session/backlog.go` |
| A read that has waited asks for the longest validity | `leaderless.go` |
| A call that is served while another node leaves it unanswered fetches the map, and sidelined nodes are tried last | `internal/session/routes.go` |

Rejected on paper:

- **Holding every call at the node.** A node would hold 26,000 calls, and a replica that is merely cut off would delay each caller by 250 ms.
- **A longer backoff for dials.** It would also keep callers from a node that has just been named the leader.
- **Sidelines in each renewal.** One slow call brings the same news, and needs no new form.

## Each change's gain

`go test ./internal/session -v -run FleetsBacklog`: 200 sessions in virtual time, 6 s without a leader, and one link with 2.5 times the usual load's room. At that rate the backlog takes 4 s.

| | Failed, of 34,964 | Attempts for a call in the outage | Results sent for a call | Calls are slow for |
|---|---|---|---|---|
| None of it | 9,895 | 4.95 | 1.47 | 13.6 s, the test's end |
| All | 0 | 0.55 | 1.05 | 4.6 s |
| All but the window | 3,736 | 0.55 | 1.45 | 10.7 s |
| All but patient attempts | 0 | 2.33 | 1.03 | 4.5 s |
| All but the long validity | 0 | 0.55 | 1.08 | 5.1 s |

## On real processes

`.ci/outages crowd --rate 6000` has 200 processes, six nodes and 240 shards on eight cores, with capped links. Each pair is one run before and one after.

| Pair: the node is down for, and the links' room | 4 s, 4 times | 6 s, 3 times | The same, with values ten times as large |
|---|---|---|---|
| Read p99 while the zone stays away | 252 to 2 ms | 253 to 2 ms | 253 to 7 ms |
| Packets to nodes for a call, while the node is down | 2.5 to 1.6 | 2.6 to 1.8 | 2.5 to 1.6 |
| The longest call | 6.8 to 6.5 s | 8.9 to 8.6 s | 9.7 to 10.0 s |
| Calls over 1 s | 11,822 to 15,930 | 16,194 to 20,078 | 17,342 to 21,381 |
| Failed calls | 0 to 0 | 0 to 0 | 0 to 271 |

The first two pairs charged a packet as 7,000 bytes, and the third as 4,000. In the third, the node seems to have taken about a second longer to open after the change than before it.

**These runs show the fewer packets, and not the window's gain.** The old client did not collapse in them, and a fourth to a third more calls now take over a second.
That is likely the price of a window where the nodes could have taken the burst. Runs on cores that other work had filled are void: the node took 8 to 35 s to open, and both builds failed thousands of calls.
With both builds on five such cores and an outage of about 8 s, the old failed none and the new 19.

A rolling restart's p99 of 287 ms was not reproduced. After a zone's return, it was 3 to 67 ms before and 2 to 21 ms after.

The usual failovers are as before. In three runs each, on three cores beside other work, the longest call took 0.39 to 0.56 s for a silent leader and 0.40 to 0.81 s for a zone.
With 30 ms between zones it took 0.72 to 0.84 s, and for a reboot beside a lost zone 1.22 to 1.41 s. Eight kills took 0.10 to 0.18 s, but for the first, which took 1.04 s while the machine's load was above 200.

## What the simulator found

- A replica that moved away never answered the calls that it held. Longer holds made that common.
- A follower whose leader died while sending it a snapshot ignored the next leader's offer for 5 s, though the shard had no majority without it. It now gives way after 1 s.

## What a review found

| Fault | Fix |
|---|---|
| With one replica cut off from its peers, all of a shard's calls waited up to 10 s for an asker that the leader kept refusing. It depended on the replicas' order, and the test had tried one. | "No leader" counts only if no replica has named one in that round. A leader's `overloaded` ends the wait. |
| Answers of 200 ms never widen the window. A burst of calls then ran out of time in the backlog, untried. | A call needs no place in its last second. The fleet's test gives the same figures. |

The kill of 1.04 s was [no fault of the load](failover.md#a-successor-that-dies).

**Left as it is.** If the only replica that holds the asker falls silent, and both others return, the call loses up to 3.3 s. That takes a fault of all three.
With two nodes of six down for 2.5 s, 3,000 HTTP calls a second in an open loop took up to 20 s, and thousands failed. The load, the gateway and the nodes shared three cores. At 900 a second none failed, and the longest took 3.8 s.
The cause was [our own HTTP client](after-an-outage.md#our-http-client).
