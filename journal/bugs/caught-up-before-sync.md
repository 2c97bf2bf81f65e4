# A replica said that it had caught up before that was synced

**How it showed.** A newcomer with a stalled disk was made the fourth voter in place of a dead node, and was killed. Its disk said that it
had not rejoined, so it waited for the dead node, and the other two were no majority of four. For the same reason `/readyz` could invite
the replacement of the next disk too early.

**Cause.** A rejoin ended, and a snapshot counted as installed, as soon as the writes were made.

**Fix.** Both end with their sync, so every report that rests on them waits too: `CanLead`, `/readyz` and the status.

**Cost.** One sync's time at the end of a rejoin or a snapshot, in which the receiver of the snapshot takes no Raft message.

**Tests.** `TestNewcomerThatCrashesAsItCatchesUpStopsNoShard` in `internal/node`; `TestEmptyDiskKeepsUpOnlyOnceItHasSynced` and
`TestSnapshotCountsAsKeepingUpOnlyOnceItIsSynced` in `internal/raft/replica`.
