# Declaring a node lost

**Problem.** The command told each node separately, and each judged only the groups that it was in. With two of a shard's three nodes down, the
third refused the second declaration and the others accepted it. One node's word reaches the control group, which bars the node everywhere. So a
refused command destroyed the shard.

| Option | Why not |
|---|---|
| Decide in the control group | It may be the group that waits for the lost node. |
| Have each node judge the whole map | It fixes one operator, and is what the older command now gets. Two operators can still each win some nodes. |
| Ask all, then tell all | The same race, between the two steps. |
| Reserve at each node, then commit | A command that dies leaves a lock. If the lock lapses, a paused command commits after its rival; if it does not, nobody can safely release it. |
| One round of Paxos on the list of lost nodes | Chosen. A higher ballot overtakes a dead command, and carries on whatever that may have decided. |

**Which majority.** A majority of each of the lost node's groups would be the most exact. But it is both other voters of every group, so one more node
that is down anywhere among a dozen peers would block the command. A majority of the cluster is enough for any two declarations to meet.

It was first a majority of all members. The simulator then had a fourth node join just as the control group stopped: it could not start without that group, which waited
for a lost node, which two of four could not declare. Only nodes that hold a replica count now, by the newest map that any answer has. Two commands that go by maps
with several moves between them could therefore miss each other.

**Nodes that keep no list.** A node of store version 2 says yes and remembers nothing. In the simulator a declaration was cut off before any node had heard
its last step, and a second one then passed for another voter of the same group. The docs had only asked for one declaration at a time.

| Option below floor 3 | Why not |
|---|---|
| Refuse the command | A cluster that waits for a dead node could not raise its floor, and operators would turn to the older command, which checks less. |
| Tell one node first, as an arbiter | An old node judges only its own groups, and its word spreads before the next has judged. |
| Need an answer from every survivor | Two dead nodes that share no group would block each other for ever. |
| Count every silent node as lost | Chosen. A dead node is silent to every operator, so no list is needed. It refuses only while a group of the subject has no majority up, which the declaration would not mend. |

Two operators who each reach the other's subject can still both pass, and old nodes offer nothing that could order them. So can a command that
runs just after the fence, beside one that began before it. The simulator's second operator therefore reaches the first one's subject unless a node of store version 2 has been asked by either.

**The older command.** New nodes at first still took it, each judging alone. On five real nodes it barred one voter between the rounds of a declaration of
another, and the shard was gone. They then refused it from the store fence on, where declarations trust the list. But each went by the fence that it had heard of.
In the simulator a node that had just joined knew of none, and barred a voter. A declaration that did not hear from that node then passed for a second one.
Any node can be the last to hear of the fence, so every binary of store version 3 now refuses the older command. The price is that an operator needs the newer
binary as soon as one node runs it.

**Since then.** Votes that are not kept [no longer count](bugs/declare-lost-bars-a-live-node.md), and a listed node that returns
[can be taken off the list](bugs/unfinished-declare-lost.md).

`TestRivalDeclarationsNeverEndAMajority` interleaves two commands call by call, with lost, repeated and late calls.
