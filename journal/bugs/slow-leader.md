# A slow leader kept its shards, and refused puts that its followers could have served

**How it showed.** The author of [the replication budget](replication-without-a-budget.md) slowed a leader in a test. Its puts got `overloaded` for as long as the load lasted.

**Cause.** Only a stalled disk made a leader give way. Under plain overload its followers look well too, since it sets their pace, so the obvious rule would pass leadership round and round.

**Fix.** `internal/raft/replica/strain.go`. A node whose shards have had a backlog, or a queue of over 250 ms, for 2 s counts as strained for 5 minutes, and says so with each answer to a claim.
After 5 s of backlog it hands such shards to followers that are well and not strained. A strained preferred leader gets a shard back only from a node that is strained too.
So nodes that are overloaded together hand nothing over, and one hot shard tries each replica once and returns.

**Cost.** A shard that no node can keep up with changes its leader up to four times in 5 minutes. A node that stays slow gets its shards back after 5 minutes, if it keeps up as a follower, and refuses for 5 s again.
There is one new step in a letter, which older binaries ignore. They would hand the shard straight back, so the rule waits for store floor 4.

**Measured.** Three nodes and `lethe bench` shared four cores of a busy machine, with puts of 4 KB on evenly drawn owners for 25 s. A slow node was stopped for 140 ms of every 150.
No answer was wrong. In one run of each binary with a slow leader, all was answered; in the old one's, other nodes had been elected meanwhile.

| Case | Before | After |
|---|---|---|
| One shard, its leader slow, 4,000 puts a second: answered | 19%, 100%, 17% | 89%, 100%, 76% |
| 12 shards, all nodes slow, 8,000 puts a second: answered | 5.5%, 6.9%, 4.2% | 5.6%, 5.0%, 8.6% |
| The same: elections | 21, 14, 23 | 14, 17, 5 |

**What failed.** To go only by the leader's own refusals, which begin at 1 s. That passed the test, and changed nothing on real processes: the Go client holds writes back from 375 ms, so the queue never grew that long.

**Weighed and not built.** To have a strained node say that it cannot lead. That needs no new word, but under overload no planned stop or stalled disk would find a successor.

**Tests.** `TestASlowLeaderGivesWayBeforeItRefusesForLong` in `internal/node`, and `strain_test.go` in `internal/raft/replica`.

**Found by.** Work on the budget for replication.
