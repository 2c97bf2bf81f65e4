# A step of all clocks destroyed records and backups

**How it showed.** The one clock under `lethe dev` was a year ahead for 3 s. A record with 30 days to live was gone, the backup was deleted as
past its retention, and from then on every put and erase got `unavailable`, while the status said that the release could go on.

**Cause.** The agreed present followed the median however far that was from the last agreement. Shards logged that time, and logged time never falls.

**Fix.** An agreement that is over 3 s from the last one, plus 0.1% of the time since, is a step. The node then has no present until the step
is undone or has lasted longer than it is large. Everything that stamps or deletes already waited for a present. The allowance for drift keeps a long pause from being a step.

A node that starts has no last agreement, so one crash during the step would have accepted it for every shard that the node came to lead.
Every node therefore sends its last agreement with each heartbeat's answer, and a starting node takes no first agreement that contradicts one.
It gives each peer 500 ms to answer.

| Considered | Why not |
|---|---|
| Go on by the old time | The step may be a correction, and expired records would be served. |
| Peers only say that they see a step | They notice it up to 0.6 s late, and a node that starts meanwhile would not be told. |
| Send the last agreement only during a step | That was the first form. Two nodes that restarted a year ahead agreed with each other before the third, whose clock was right, had seen a step. |
| A starting node adopts its peers' last agreement | A rolling restart would hand the old time on for ever. |

**Cost.** A right correction of over 3 s stops service for as long as it is large, or until all nodes have restarted. Released binaries still follow a step.
Each heartbeat's answer has one more short letter, and a node that starts while a peer is down has no present for 500 ms.

**Tests.** `TestSteps`, `TestAStepOfAllClocksDestroysNothing`, `TestOneRestartDoesNotAcceptAStepForThePeers`, `TestRestartingEachNodeAcceptsAStep`,
`TestMostNodesCannotStartAtAWrongTimeBesideOneThatRuns`.

## Steps under 3 s

The first form believed any step under 3 s at once. A cluster of one node, whose one clock may be off by any amount, then lost records up to 3 s early,
and quick steps of 2 s each took any cluster as far as they liked. Now a sole clock may step only as far as a sound one, 1.2 s, and a step is measured from a time
that follows the agreed one by at most a second each second. A clock that is slewed is therefore no step. The tests are `TestASoleClockStepsNoFurtherThanASoundOne` and `TestSteps`.
