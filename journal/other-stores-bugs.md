# Other stores' bugs, replayed

Each scenario went wrong in another store. The tests are in the named packages under `internal/`.

| Scenario | Reported as | Our test |
|---|---|---|
| A newer replica refuses a delete that an older leader logged | etcd-io/etcd#11689 | `node.TestNewerReplicaAppliesAnOlderLeadersErase` ¹ |
| An upgrade reads a stale member list, and removed members return | etcd-io/etcd#20967 | `node.TestLostNodeStaysLostThroughAnUpgrade` ¹ |
| An old binary's snapshot is wrong, which shows an upgrade later | etcd-io/etcd#20793 | `node.TestSnapshotFromAnOlderBinarySurvivesTheUpgrade` ¹ |
| Every election restarts lifetimes | etcd-io/etcd#9888 | `node.TestElectionsRenewNoLifetime` |
| Replicas migrate expiring keys each alone, and come to differ | etcd-io/etcd#8305 | `shard.TestReplayFromAnyCrashGivesTheSameBytes` |
| After a pause, an old confirmation of leadership passes for a new one | etcd-io/etcd#20418 | `replica.TestDelayedAnswerConfirmsNoLaterRead` |
| A new leader reads before it has committed anything | etcd-io/etcd#7331 | `replica.TestNewLeaderServesOnlyAfterAnEntryOfItsOwn` |
| A migration drops lifetimes, and fresh ones are attached | kubernetes/kubernetes#31242 | `shard.TestDeadlinesSurviveRestartsAndMigrations` |
| A search among keys that have all expired never ends | redis/redis#5015 | `shard.TestARunOfDeadRows` |
| A longer lifetime for a table brings expired rows back | yugabyte/yugabyte-db#10012 | `shard.TestLooseningAPolicyRevivesNothing` |
| Replaying a log after a crash restores a deleted row | scylladb/scylladb#14870 | `shard.TestReplayFromAnyCrashGivesTheSameBytes` |
| In a move, a tombstone arrives and is dropped before its row | scylladb/scylladb#21090 | `shard.TestSpansCarryRowsAndErasesTogether`, `node.TestShardThatLeavesANodeAndReturnsRevivesNothing` |
| A replay reports success though it failed, and deleted rows return | scylladb/scylladb#24415 | `node.TestFailedReplayStopsTheNodeAndRevivesNothing` |
| A range leaves a node and returns, and the old log revives a key | scylladb/scylladb#14823 | `node.TestShardThatLeavesANodeAndReturnsRevivesNothing` |
| A snapshot takes a replica past a split, and the child's old rows stay | cockroachdb/cockroach#73462 | `node.TestNodeThatMissedASplitHoldsNoOldRow` |
| A new replica of a split's child is caught up from a log that lacks its rows | cockroachdb/cockroach#7875 | `node.TestNodeThatMissedASplitHoldsNoOldRow` |
| Applying a split resets what the child's replica had voted | cockroachdb/cockroach#16749 | `node.TestOldDiskThatReplaysASplitForgetsNoWrite` |
| On a slow disk, a lease ends sooner than its holder believes | cockroachdb/cockroach#123442 | `replica.TestOwnLatePreVoteDoesNotBreakAPromise`, `replica.TestTransferEndsTheLeaseForTheTerm` |
| A node misses a delete, returns, and serves the object | weaviate/weaviate#6068 | `node.TestNodeThatMissedAnEraseNeverServesTheRecord` |

¹ These tests run one build as versions 6 and 7, so they test the gates and the state hashes.
[The upgrade drill](../docs/operate/drill.md#an-upgrade) runs two real binaries.
