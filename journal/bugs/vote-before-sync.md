# A node could lead one term twice

**How it showed.** A node with a stalled disk won an election, was killed, and came back in the term before, with a shorter log
and a witness that agreed. It won the same term again and confirmed a put and an erase. The next leader had the first tenure's
longer log: the put was lost, and the erased record returned.

**Cause.** With asynchronous storage, etcd's Raft holds back only responses until the sync. It sends `MsgVote` at once, and a
candidate wins on any majority, with or without its own vote.

**Fix.** `canvass` sends the requests for votes once the candidate's term is synced. Making the candidate wait for its own vote
would not do: after a restart it could still count a vote that was given to the log that it has lost.

**Cost.** An election takes two syncs in a row, where they used to overlap.

**What failed.** With that alone, disks that take 2 s for a sync elected nobody within a minute: the candidates gave up before
the votes came. A wait for the candidate's own sync now counts towards its backoff. From a leader's death to the next leader, in
the node tests' cluster:

| A sync takes | Before | After |
|---|---|---|
| 25 ms | 1.4 s | 1.4 s |
| 300 ms | 4.6 s | 2.5 s |
| 1 s | 18 s | 9 s |
| 3 s | over 60 s | 25 s |

**Tests.** `TestCandidateThatCrashesLeadsNoTermTwice` and `TestSlowDisksElectALeader` in `internal/node`.
