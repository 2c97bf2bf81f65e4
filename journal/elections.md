# When an election begins

**Backing off.** Elections back off, up to 4.8 s, so that one can finish over slow disks and links. At first every try counted, even a pre-vote that nobody was
there to answer. The simulator twice had a group wait that long with all its voters back.

| Option | Why not |
|---|---|
| Try again soon after a refusal for an old term | The first fix. It missed a voter that had just restarted, which ignores pre-votes for a second. |
| Try again soon after any message from a peer | When a partition heals, both sides are backed off and silent. |
| Back off only after a real vote | Chosen. A pre-vote disturbs nobody, and a late answer to one still counts. A group without a majority sends one every 300 to 600 ms. |

**A transfer.** Raft invites the successor as soon as that has the whole log. If it had synced the last entry before the leader had, the leader was deposed without
applying it. The writer got `outcome_unknown` though nothing had failed, and the repeat of a batch lost its reads.

| Option | Why not |
|---|---|
| Let the deposed leader answer once it applies the entry | It could not confirm an erase, since the successor serves reads by then. |
| Begin a transfer only when no write is in flight | A busy shard always has one. |
| Hold the invitation until the leader has applied its log | Chosen, for 200 ms at most, since a slow disk may be the reason for the transfer. Proposals have already stopped by then. |
