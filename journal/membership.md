# Changing a group's voters

**Problem.** A returning replica asks every other voter what it may have forgotten ([old disks](old-disks.md)). Once
voters change, its disk may name the wrong ones, a new replica looks like a forgetful one, and the voter that is being
replaced may be dead.

**Steps of one node, newcomer first.**

| Option | Verdict |
|---|---|
| Joint consensus | Two majorities in leases, promises and rejoining, to save a window of about 100 ms with four voters. Not built. |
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

## What failed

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
