# Keeping a slow replica within reach of the log

**Problem.** Nothing waited for the third replica, and a log kept 16 to 32 MiB. Under a bulk load a lag of seconds therefore cost a snapshot, which put the node further behind.
The spiral installed 20 to 26. The figures below are from its runs on ten cores of a busy machine: six nodes, 3.8 million records, and one node with half a core that also stands still for 15 s.

## Bulk work waits

| Option | Verdict |
|---|---|
| Refuse large writes while a voter lacks 4 MiB | The trial. Bytes say nothing of a re-key, whose entries are tiny, and callers must not be refused. |
| A window of unapplied bytes for each peer | Not built. With news every 100 ms it caps a healthy cluster too. |
| One batch a second while a voter lags, as re-keys had | All or nothing: the follower idles while the rest halves. |
| Each piece waits for as long as the voter lags, less 0.5 s | Kept. Callers in a closed loop settle at the follower's pace, and a healthy cluster pays nothing. |

The wait ends at 2 s because a client refuses its own batches once many take longer. So the minimum rate is each caller's, and enough callers can still outrun a follower.
Only what the client gauges as a large write may wait, or single puts would be refused for its delay.

**A wrong guess.** Writes that wait first had an eighth of the node's room for requests, and further ones passed. That was 28 batches on each leader. With 128 callers the rest ran at full speed:
the load took 48 s and not 90, the slow node ended 28 s behind, and 379 calls had failed 8 s into the cut, when a crash of the load ended the run. They now have four times the room, apart from other requests.

## The log grows

A leader keeps what a voter lacks, and a follower keeps all while some peer is silent or says that it lags. The limit is twice the largest size that the shard has had meanwhile. Once would cut a log at each split.
Raft's entries keep files of the commit log, as the log of tails does, [within a bound](reboots.md#the-files). A file stays if a thirty-second of it is live, so that an idle group's few entries pin nothing.

## Each by itself

These are single runs of `.ci/spiral` at `5bb2c39c`, each with one rule switched off.

| | The load, s | Snapshots | Calls that failed |
|---|---|---|---|
| With all | 78 | 0 | 0 |
| Bulk writes do not wait | 30 | 6 | 295, long after the load, in a stall of puts that was not explained |
| Logs stay short | 67 | 9 | 236 in the cut, for [another cause](sick-nodes.md#who-takes-the-shards) |
| [A sick node](sick-nodes.md) leads on | 83 | 2 | 230 beside the slow disk |

So waiting has its price: the load goes at the pace of the node with half a core.

## Catching up

| Change | By itself |
|---|---|
| A follower reads ahead for 256 writes a round, not 16 | One with a turn every 100 ms could apply at most 170 writes a second to cold owners. It now keeps up with the test's 320. |
| Shards that lag share 1,024 rows a turn | Twelve shards applied 12 batches in a turn, and now at most 8 entries. The slow node's heartbeats took about 300 ms before, and 140 to 190 after. |
| A leader reads stored entries off the loop, 512 at a time | Before it, one of two runs had 144 calls refused just after the cut, with a put p99 of 606 ms. The cause may instead have been a node that led too many shards. |

On half a core the node applied very roughly 20,000 records a second. In its profile, evaluating entries was 44%, committing them 11%, and nothing else stood out.

## A re-key beside two slow followers

Of 600 other owners' puts, 114 were refused. Small batches beside a laggard made that 102, and batches that grow by a quarter at a time 60. Then the test passed by luck:
at other speeds of the followers it still refused up to 48. One batch can crowd a follower's tails for over a second before anyone knows. So the leader now lets a queue stand for 3 s while its re-key slows down, and the test tries five speeds.

## Beside a cut

A purge's confirmation now goes round a cut. We thought that a newcomer's answers could not, which [was wrong](bugs/repair-whose-only-spare-is-cut-from-a-holder.md).
