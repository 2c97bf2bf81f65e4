# A rejoin among five voters

**Problem.** A rebooted replica waited for every other member. So after a power loss with one node still away, the control group
stayed down with four of its five voters up, until an operator declared the fifth lost.

**The first idea was not safe.** "Any majority that it was in has two other members, so three answers of four are enough."
That holds only for majorities that were complete when the answers were given. Call the silent member the absentee.

1. The absentee leads. Node 2 acknowledges an entry, and comes back on an old disk.
2. Nodes 3, 4 and 5 answer it. None has the entry yet.
3. The entry reaches node 3. With node 2's old acknowledgement that is three of five, and the client is told that it is saved.
4. Nodes 2, 4 and 5 elect a leader without it.

The same goes for a vote, which gives two leaders in one term. With every member's answer neither could happen, since the leader's
own log and term were among them.

| Option | Verdict |
|---|---|
| Take the highest term plus one | It keeps the absentee's heartbeat from committing what the disk has lost, so it is kept. It stops neither of the two. A candidate may be many terms ahead of all who answer, since a pre-vote raises no voter's term. |
| Wait until the three have elected a leader in a later term | After a power loss they are rejoining too, and elect nobody. |
| The absentee discounts the old store's word | Chosen. |

A member syncs the new generation before it answers, and all its later mail begins with that news. The absentee needs one of those
members for any majority, so it hears the news first. A candidate then counts no more votes in that term. A leader drops the peer's
promise, and begins a new term if the peer had acknowledged an entry that is not yet committed.

An answer counts towards this only if its sender is at store floor 7, and so heeds no binary that would go on counting. A node that is
declared lost is the one absentee, so there cannot be a second. The round waits 300 ms for the last answer.

Each of these rules has a test and a planted bug (`internal/verify/planted/absentees.go`). Shards have three replicas, and still wait.
`lethe status` used to say "bring back most of each shard's nodes" then, though most were up. It now names the node and `declare-lost`.
