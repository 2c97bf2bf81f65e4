# A death and a reboot among three replicas

**Problem.** A is dead, B has rebooted, and C is well. If A and B alone had a write and B's disk is old, B and C cannot tell.
So B waited for A, and their shards stopped until an operator declared A lost. B and C must learn, before the reboot, that no such write exists.

The rule is in `internal/raft/replica/sideline.go`. It began as a model of one shard without terms, leases, moves or splits, which was safe in all its 349,476 states.
In that model each shard logs the order and reports, and the control group records it as settled. Most of that was dropped.

| Question | Chosen | Instead of |
|---|---|---|
| Where is the order? | A number on the member in the map. A node's stored map is its bar. | An entry in each shard's log, which every replay and backup would have to know |
| Who knows that it is settled? | The two replicas, in their logs' headers, after one exchange of letters | A report from each shard. A zone of 300 nodes would have sent 27,000, and changed as many entries of the map. |
| What is the control group asked? | Once at each start: which orders stand. It logs any entry first. | A question for each shard |
| How do generations reach those who hear of a lift? | By the mail that carries that entry and the later map, which passes them on already | A list in the lift |
| When? | After 1.5 s without a check-in, if every fellow replica that is up has missed it for 1 s | 3 s by the control leader alone |

So a lost zone costs the control group one entry, and its return one for each node at most. While a silent node cannot be sidelined, because a fellow is,
the leader looks at the map ten times a second: 0.9 ms each with 27,000 shards (`go test ./internal/control -bench DueSidelines`).

The test for an order [has since become](bugs/half-alive-node-was-never-sidelined.md) the planner's test for a node that is well.

## What the model lacked

| Matter | Rule |
|---|---|
| Terms | Both settle in one term, as its leader and its follower. A sidelined node that rejoins without the leader's answer takes the next term. |
| Leases | The leader drops the sidelined node's promise before it settles. No shard with such a member sleeps, since sleepers share promises. |
| Old disks | An answer names the order that its sender heeds, and the rejoin waits for a map as new. Otherwise a rejoin with every answer would forget the bar. |
| Moves | A settlement holds for one version of the roster, with three voters, and is made anew after each step. A learner is still asked. |
| The sidelined node's own reboot | It needs a roster without a learner. That one could have become a fourth voter, and committed with it, unknown to the voter that answers. |
| That node's lift | It waits until the node has its ruling, for 2 s at most. Lifted at its first check-in, the node could not use the order. |
| Splits and snapshots | A child settles by itself. A snapshot from a sidelined node is dropped like its other messages. |

## What the simulator found

No lost write. Its demand for service found two faults.

- A new control leader counted the silence from its own start. The preferred leader took the group back just before the order was due, and nobody was sidelined for 5 s. It now takes the fellows' word for the time before.
  Waiting a fixed second for that was still too long in 2 of about 250 seeds, so it waits only until all have spoken.
- A zone may have two of the five control voters. A third that reboots then cannot rejoin, so no shard gets a ruling. Sidelining within the control group was rejected on paper:
  only its three others could lift the order, and one more death would stop it for good. Instead a silent voter gives up its seat within 3 s, if a zone has fewer than two.
  The first rule moved only a sidelined voter, and missed one that held no shard. The second began its 3 s anew with each leader, which 1 of 500 seeds showed.

The seeds that demand service first ran without backups, since some failed with them. With backups, 17 of 90 failed, and each was traced.

| Seeds | Cause | Change |
|---|---|---|
| 13 | The backups' workload held one more node paused at the target, so that a group had no majority | That fault and the plots take turns. No demand is waived. |
| 1 | It restarted every node, to change the backup key | The same |
| 1 | An encrypted target was refused until a raise of the store floor, which came after the storm | The target's deadline counts from the raise |
| 2 | The check of increments did not wait for those that a newer backup hides | Mended apart from this |

## Needless changes of the control group's leader

On real machines with 300 nodes and 27,000 shards, the control group changed its leader several times outside the faults. After the founding, the logs show one sideline and one move of a seat, both for a node that was down.
A leader whose processor had been slow gave way, as designed. But twice a leader that was well passed the group on within 0.2 s of getting the chance, once to a voter that had just got its seat.
That was the rule for shards by which a node that was sick lately leads no more than its share. It no longer holds for the control group.
And when the preferred leader lost its seat, the newcomer inherited the lead, as in a shard. Now whoever leads keeps it.

That alone made a rolling restart worse: a leader that stops handed over to the next voter, which was the next to stop. It now begins with the last voter.
Seven real nodes, each away for 5 s in the order of their ids, had 4 changes of that leader at first, 6 with the first two changes, and 2 with all (one run each).
Every node was a voter when its turn came, and lost its seat. Pauses of up to 1.2 s, fifteen in a run, sidelined nobody and moved no seat.

## Measured

`.ci/outages`: six nodes with TLS, on three cores of a busy machine, with 1,800 calls a second. Each figure is the longest call of the Go or the Python client, over five runs.
It includes the restart of the process. No call failed.

| Scene | Before | Now |
|---|---|---|
| `reboot`: a death, and 3 s later a reboot | Until `declare-lost` | 0.65 to 1.69 s |
| `zone_then_reboot`, 8 s apart | Not run | 0.64 to 1.91 s |
| `zone_during_reboot`, 8 s apart | Not run | 1.72 to 2.18 s |
| `comeback`: a paused node returns | 0.02 to 0.42 s | 0.01 to 0.51 s |
| `second_death`: another dies at that very moment | 0.42 to 0.48 s | 0.69 to 0.98 s |

The last was 0.89 to 1.58 s until a lift had the waiting replicas campaign at once. The scenes with zones, and `comeback`, ran before that change.
The goal of 1 s is missed where the shard needs an election, since a restarted replica gives no vote for a second.

## The price

- A node that returns while the control group is down counts for nothing until that group is back.
- A reboot still waits if it comes before the order is settled: within about 3 s of the death, or just after a split or a step of a move. So do three replicas that lose power together, if one stays away.
- A cluster of three sidelines nobody, and one of four gains only while its control group has no part in the fault.
