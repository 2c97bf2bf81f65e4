# Changing a group's voters

**Problem.** A returning replica asks every other voter what it may have forgotten ([old disks](old-disks.md)). Once
voters change, its disk may name the wrong ones, a new replica looks like a forgetful one, and the voter that is being
replaced may be dead.

**Steps of one node, newcomer first.** From store floor 8, [swaps](#swaps) take their place.

| Option | Verdict |
|---|---|
| Joint consensus | Two majorities in leases, promises and rejoining, to save a window of about 100 ms with four voters. Not built then, which was a mistake. |
| Drop a dead voter first | It may be merely cut off. With two voters left, one lost disk ends the group. Not built. |
| Learner, voter; then the other way round | Chosen. |

The leaver becomes a learner before it goes, and a returning replica asks the learner too. Otherwise: X votes for C, which
does not know that it has been removed; X forgets, asks A and B, and votes again in that term; B then votes for C. Once the
entry that drops the learner is committed, C's log can win no vote.

**A replica goes by the newest roster that it knows to be committed**, from its log, a snapshot, a peer or the map.
etcd's Raft changes its configuration when an entry is applied, and relies on a stored commit index, which this log
does not keep. So after a crash a candidate could be two rosters behind. Each roster entry therefore carries the one
before it, which is adopted when the entry is written. The same rule does three more jobs:

- An old disk adopts the roster in the answers, and so asks the right members.
- A node that has deleted its replica answers with the map's roster. If it answered like an empty disk, two former voters
  would elect each other (`TestFormerVotersElectNobody`).
- A campaign shows its roster round. Without that, a voter that does not know of its promotion may hold the only log that
  can win.

A leader adopts only from its own log. One that lacks a committed roster is deposed, and must not count its lease anew.

**A newcomer does not wait for the dead.** It cannot know that it is new, since it may have been promoted and wiped. It
takes a leader's word that no promotion is logged, together with a majority that knows no later term.

**Orders are never withdrawn**, since a group may have obeyed one that the map has not heard of. A later order names
other voters, and the leader steps toward those from wherever the group is.

**A node that leaves and returns under one leader** has the same Raft id and an empty log. A late acknowledgement from its
first stint would set the leader's `Match`, which only a new term lowers. A new term for each move would hold up erases,
so a newcomer marks its acknowledgements instead.

**Ids come from a ticket, not an address.** Giving a wiped node its old id by its address is convenient, but addresses are
reused, and two disks would then share a vote.

## Swaps

**Problem.** Of four voters in three zones, one zone has two, and [its loss stops the group](bugs/a-zone-has-half-of-a-moving-shard.md).

| Option | Verdict |
|---|---|
| A repair that keeps the better log | It needs an operator, and cannot mend the control group. |
| Joint consensus for one pair: three of four, or the two that stay | A trial of 83 lines outlived 24 losses of the zone. But three voters still grow to five through four, and a move of two voters must pair them by zone, which a replica does not know. Its four cannot step to five either: the two that stay miss three of those. |
| Joint consensus for the whole move | Chosen. It needs several learners, and no knowledge of zones. |

A move from the voters O to N has these rosters, each an entry:

| Roster | Its quorums |
|---|---|
| O, and all newcomers as learners | Most of O |
| The swap | Most of O, and most of N |
| N, and all leavers as learners | Most of N |
| N | Most of N |

So a group outlives, at every step, each loss that both O and N outlive. The planner already sees to those two.

### Why it is safe

1. **The quorums of neighbouring rosters meet,** since they share most of O or most of N. That is all that the rule for one node gave, and all that the rest asks for.
2. **A candidate is at most one roster behind its log,** as before. One that goes by O cannot win once the swap has ended, since most of O have that end, and it has not.
3. **A swap only goes forward.** A later order waits until N is reached. From the swap of A for A′ among B and C, a step to A, A′ and C would have the quorum A and A′, which misses B and C.
   To go forward costs no availability, since whoever commits that step are most of N.
4. **Leases, quorum reads and the canvasses of the target** count by `Roster.HasQuorum` and `QuorumTime`. Most of all the voters is *not* a quorum: three of five may be one of O.
   Sleepers count plain majorities, so no replica sleeps amid a swap.
5. **Promises** bind learners too, and a start's promise does not depend on the roster. A lease by one roster thus holds against an election by its neighbour, by 1.
6. **A rejoin** asks every member of the newest roster that any answer has. A quorum of that roster or of a neighbour has two of its voters, so another has what the disk forgot.
   A swap's quorum may have only two members, where four voters needed three. Only the sparing of an absentee rested on three, so that needs five voters on both sides.
7. **A sideline** is settled for one roster of three voters, and never for a swap. Without the sidelined voter, most of O are both of the others. So the swap's end is in the witness's log, which then knows of the swap.
8. **No split** begins unless the roster is the map's. **A snapshot** carries the whole roster.
9. **No binary of version 7 meets a swap.** The leader has applied the fence of its own log. But a follower takes a roster from an entry as it logs it, perhaps before it applies that fence, and version 7 drops the
   fields of JSON that it does not know. So such an entry is an array, at which version 7 stops before it writes. The binary forms have a tail, which it refuses.

A swap begins only when each newcomer keeps up, and most of N have answered since the step came due. An even roster, left from floor 7, and a repaired one of under three voters still take single steps.

### Held against etcd's Raft 3.7.0

| Its rule | Here |
|---|---|
| A simple change, or a second swap, panics in a joint configuration. | `reconfigure` leaves it first. A follower may skip rosters, so it then goes node by node. |
| `switchToConfig` may commit at once, by each configuration that it is given. | A leader skips none, so Raft sees only the two rosters' own. |
| A voter that is to become a learner is in `LearnersNext`, and also in `VotersOutgoing`. A snapshot's state must be what `Restore` makes of it. | `Log.ConfState` |
| A leader turns a change into an empty entry if it seems not to leave the joint configuration. | Ours are opaque to it, so that check is off. `mayChange` already allowed one at a time, and only after an entry of the leader's term. |
| It can leave a joint configuration by itself. | Not used: the end is an entry with a roster, and an outgoing leader hands over first. |

### The price

- A move that replaces two voters copies both at once, and neither votes until both keep up. If a later order changes one of them, both are dropped and added anew.
- A swap waits for one more heartbeat than a promotion did.
- A rejoin cannot spare one of five while the control group swaps from or to three.

## What failed in the first design

The first 1,500 seeds passed. Of the next 4,000, four failed; runs of other changes found two of the causes first.

| Cause | Cure |
|---|---|
| After a power loss the learner alone held a tail that was never committed. The voters took it for their bound, and a learner cannot lead. | Only voters' logs count. With two voters the learner could be the only other holder of a committed entry, so clusters of two do not grow. One of one could never ask anybody. |
| A wiped newcomer dropped its leader's heartbeat as one from an earlier stint, and so never told it of the new term. | Heartbeats of an earlier term get through. |
| A restarted node met a slightly wild clock with no third. | That is outside the fault model. The simulator had assumed that it takes a cluster of three. |
| An emptied founder knew only founders, and all were removed. | It is started with `--join`. Answering any stranger that knows its id would let another cluster take a new node at a reused address. |

The bug in which a newcomer waits for the dead voter survived 5,000 seeds, because there every node returns or is declared
lost. Ordinary tests catch it.

**Clocks.** A node needed a majority of all its peers' clocks. Founding gives it as many peers in each zone, but moves do
not, so one zone's loss could have left a restarted node without the time. Three clocks that agree, and are a majority of
those heard, now do.
