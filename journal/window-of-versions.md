# A window of versions

## The problem

Version 4 served at every store floor from 2 on, beside binaries of versions 2 and 3. Where an older log lacked a rule, the newer binary imitated it:
a leader tried each batch before logging it, a client sent a put again in older terms, and a gateway renewed by touching.
Each imitation was a second implementation of a rule, with holes of its own. Twelve of the 47 known wrong answers and false refusals existed only below floor 4,
and none could be fixed there, since replicas of the older version had to store the same bytes.

## Options

| Option | Verdict |
|---|---|
| Go on mending the imitations | Version 4 did. Its list of known issues grew from 29 to 69. |
| Refuse old directories, and ship a tool that converts them | A second program that reads every old format, and a step that users can get wrong. |
| Raise the floor once a majority runs the new binary | A rolling restart would end the way back by accident, at its second node. |
| **Serve at two floors. Below them only apply, and raise the floor once every member is upgraded** | Chosen. The raise is the ordinary one, with its drain and its proof. |

The rule is `version - 1`, and not the number 4. So the next release needs no new gate, and tests can let this build play an old version to write old data.

## The parts

| Part | Why |
|---|---|
| A shard answers nothing until its own log has the fence | It is the one place that safety rests on. The cost is one atomic load for each request. |
| The control group's leader logs the raise, with eviction | The call is an ordinary one, so applying has no new case. No old lease could be served anyway. |
| A node below its window always rejoins | Older binaries kept no generations, so a witness may vouch for a directory that its node had left. All members are needed in any case. This replaced the search through other witnesses, and the guesses about peers without generations. |
| A node stops when it hears an older binary there | A rolling restart then ends at its first node. For a peer of version 4 it waits for the control group's leader, since its own view may be from before a raise. |
| A client takes no lease until it has seen the floor | Old nodes would answer a new client by old rules. One question at its start replaced the guards in the export, the receipts and the inquiries. |

## Wrong guesses

- **That the window opens when the raise has its proof.** A shard reports its fence only once the backup target has it. With the target gone, clients got no lease,
  the command that gives up a target was refused, and the old binary was already fenced out. A test with the real binaries found that. The window now opens at the fence,
  and calls on nodes, keys and the target pass below it.
- **That `lethe node status` shows whom a cluster waits for.** A member that holds nothing is in no group, so every group had a leader, and the status said that the release could go on. It now names that member.
- **That the simulator could drop the old floors altogether.** It would have lost its deaths during a conversion, which floor 4 still runs. Some seeds now load at floor 1, 2 or 3, and restart on this version.
- **That only a handful of tests depended on an old floor.** The harnesses began at version 1, so most of the node's tests had never run on packed rows. Two planted bugs then survived at the newest floor.
  One needed rows with embeddings, since others just lapse. The other's test stays at floor 4. The tests of shared syncs stay at floor 2: on packed rows 2,750 puts in bursts take 330 syncs, and they allow 275.

## What it removed

The leader's trials, the restated puts, the gateway's touches, the guarded cursors of plain walks, the heeding of other witnesses, the older `declare-lost`,
and the checker's second model of names. What applies old entries stays, and [a replay](frozen-logs.md) holds it still.

## Moving it to floors 5 and 6

The raise into the window now passes the [stored policies](restating-policies.md). With floor 4 went the connectors' second guard, the leader's comparisons with version 4's names,
the import's fallbacks, the session's probing for newer fields, and the checker's excuses for `needs_floor`.

Snapshots in chunks looked like the largest deletion, and had to stay. A majority below the window may need one before it can log the raise, and the old binary may still come back to that directory.

## Moving it to floors 6 and 7

A cluster below the window now rises to the binary's own version, and not to the one before. Version 6's fence starts a conversion of threads that guesses, and replicas of version 6 have applied it, so it can never change.
No older binary has logged fence 7. The price is that such a cluster has no way back to version 6 either, but it had none to its own version.

With floor 5 went the leader's imitations of version 6's guards and imports, the request that was logged with a condition that must fail, and the wait for an erase ahead in the log. Each imitation had left holes of its own,
so floor 6 imitates nothing of floor 7.
