# Leader leases on the nodes' heartbeat

**Problem.** A read should cost no Raft message, and a node with a hundred idle groups should cost
nothing. etcd's lease reads count ticks, so a paused leader serves stale data, and its elections need
every group to tick.

**Options.**

| Option | Why not |
|---|---|
| `ReadOnlyLeaseBased` | Stale after a pause. |
| `ReadIndex` | A round of Raft messages per batch of reads, per group, and idle groups must still tick. |
| Claims on one heartbeat per pair of nodes | Chosen. |

Followers never tick. A follower's promise, kept outside Raft, is both its election timer and the base
of the lease. A leader ticks only when a heartbeat's answer shows that a follower lags. Raft's random
election timeout is never used, so the simulator need not replace `crypto/rand`.

Quorum reads are the same mechanism with a lease of length zero (`--quorum-reads`), and are what a leader
falls back on after it has begun a transfer.

**One check, at arrival.** The first design checked the lease after the snapshot. That is not needed. If the
node was the only leader at some moment after the request arrived, then its state from then on has all
that was acknowledged before, and any successor takes over after the reader's send, so the successor's
750 ms wait covers the validity. The same holds for "all that was committed at its arrival is applied":
only what the leader has applied has been acknowledged or shown to anyone.

**A fourth hole in promises.** The first design listed three ways round a follower's refusal to vote: a
restart, a transfer and a higher term. There is another. A follower asks for pre-votes, then hears the
leader again and promises, and then a late pre-vote arrives. It becomes a candidate, votes for itself,
and wins with one other vote inside the lease. So a follower drops pre-vote replies while its promise
runs (`TestLatePreVoteDoesNotBreakAPromise`).

That filter looked only at mail, and missed the follower's own pre-vote, which Raft hands back after the
node's next sync. With a slow disk the order is: the peer's pre-vote, the promise, then its own. Two nodes then
served at once. Its own is now dropped too if it has promised since it asked
(`TestOwnLatePreVoteDoesNotBreakAPromise`). This was found by reading; the simulator had not met it.

**A leader that can send but not hear** would hold its followers by their promises for ever. Its claims
say whether it hears from a majority, and only those that do are promised.

**The horizon is an array, not a map.** A map of owners needs a lock on every read and pruning. 65,536
atomic slots need neither. Two owners that share a slot can make an erase wait one validity for nothing:
at 10,000 reads a second on a node, under 1% of erases of idle owners.

**Measured against quorum reads** (`compare --lethe 'lethe --quorum-reads' --lethe lethe --case turn,light --owners 1000
--duration 4s` at `e8491d5`, in turns, on a machine shared with other work):

| | Quorum reads | Leases |
|---|---|---|
| Turns per CPU-second at peak | 1,065, 954, 893 | 1,050, 1,213, 1,112 |
| Highest turns/s with read p99 within 10 ms | 824, 596, 1,418 | 7,213, 8,025, 4,032 |
| Turns per CPU-second at that rate | 250, 203, 292 | 1,118, 1,369, 894 |
| At 200 turns/s: per CPU-second | 108, 102, 90 | 163, 212, 146 |
| At 200 turns/s: read p50, ms | 0.84, 0.96, 0.86 | 0.64, 0.58, 0.74 |

At peak, batching makes a quorum nearly free. Leases win on latency: with quorum reads, p99 passed 10 ms at a fifth of the peak or less.
