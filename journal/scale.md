# Running at 300 nodes

These runs are of store versions 1 and 2. [Their figures](#the-machines) are at the end, and [dense.md](dense.md) has those of the present storage.

## Checking 330,000 calls a second

**Problem.** The drill's checker needs one history on one clock. The bench's ledger needs all calls on an owner in one process.
A run has 2,000 processes on 100 machines whose clocks are set wrong on purpose.

| Option | Verdict |
|---|---|
| Give each process its own owners | No stale read across processes could show, which is the point of P3. |
| Write histories, and merge them afterwards | About 60 GB for one run, by estimate. Not built. |
| Check a sample of owners | Every answer must be checked. |
| Stream each call to a judge of its owner | Chosen. A crew takes a fifth of a core at 6,700 calls a second. |

A judge cannot wait for a paused process, so it keeps only bounds that stay true when a note is late or lost. The one thing that it must know
in advance is an erase, since that excuses a missing record. So the judge's own crew makes the erases. In the longest run 1,066 of 350 million
notes came after their 2 s.

## What stood in the way

| Seen | Cause | Fix, and its effect |
|---|---|---|
| An idle node of 30 took 3.6% of a core | Wake-ups: 40 ticks a second, and ten heartbeats each way with each peer | Fewer while idle, and a lost one is repeated at once. 1.2% at 1,008 nodes, on other machines. |
| Read in the code | Every change sent the whole map to every node, and each saved it whole | Deltas, on the wire and on disk. The old way was not run at size. |
| The control leader took 2.0 cores and 820 MB, with `--memory-mb 128` | 64 KiB of buffers for each of 11,000 connections; three quarters of its time was the collector's | Read buffers start at 1 KiB, and write buffers are pooled. |
| Then 1.0 cores, and 283 leases lapsed | A new cap of half of `ulimit -n` was 10,000. Each newcomer evicted another, after a look at all. | 4,096 descriptors are kept back, and it looks at a sample. 0.64 cores. |
| In a rollback on 24 nodes, one node lost its shards again and again; calls took 3.5 s | Most likely a lagging follower that applied its whole backlog in one turn. A test shows that it did so. | It stops after 512 rows or entries, and is not offered the lead meanwhile. |
| With the control group and a few shards down, most reads of the others took over 10 ms | Waiting calls piled up, and each dialled dead nodes ten times a second | Backoff grows with a call's age, and a dead address is dialled less. One read in six at worst, on twice the load machines. |
| With a zone cut off, 20 calls waited 10 s | Most likely a client that needed the map asked nodes in the order of their addresses, 100 silent ones in a row. A test reproduces it. | A random order. 3.3 s. |

## Wrong guesses

- That 30 nodes predict 300. With the same load for each node, read p99 was 5 to 11 ms at 30 and 38 ms at 300. The load machines
  were 80% busy, and the hosts took time from them and from the nodes.
- That a commit had raised a node's cost from 0.28 cores in the first rehearsals to 0.45 later. Side by side on one machine, `df16958` and `d91ffa8` cost the same, within 3%.
- That more machines would then reach 10 ms. Half as many cores again gave 17 to 21 ms, of which a plain echo has 14. That probe should have come first.
- That the tail in a re-key is reads waiting for a lock. In a trace of 5 s, a node's reads waited 20 ms in all. Its machine was 78% busy.
- That a failed dial could always answer for its address for 100 ms. A node that has just started must be reachable, so it takes two failures.

## Not done

A client could remember a silent node for all its shards, and spare each its own 250 ms. The control group's voters are neighbours in the founding ring, so some
shards have two replicas among them.

## The machines

All figures come from virtual machines (AMD EPYC, 4 GiB a core) on shared hosts, without TLS. Their traffic goes through tunnels that use
about one core of each machine, and an idle round trip takes 1 to 3 ms. Hosts differ in speed. In run B the worst tenth of the machines
lost over 16% of their time to other guests. A third of the clocks were 500 ms ahead, and a third 500 ms behind.

| Run | Nodes, in three zones | Load | Commit | Nodes' flags |
|---|---|---|---|---|
| A | 300, on 75 machines of 6 cores | 50 machines of 4 cores | An earlier rebase of `c1ebe92` | `--memory-mb 2048 --shard-mb 64 --replace-after 90s` |
| B | 300, on 150 machines of 4 cores | 100 machines of 4 cores | `a14496c` | `--memory-mb 2048` |

Each ran once. B has the fixes that A led to, and no re-key. At `d91ffa8` the roll, the re-key and the rollback ran again at a tenth of the size, with a zone
cut off in the re-key and a power loss in the rollback. Of 14 million calls none failed or was wrong, the longest took 2.4 s, and read p99 outside faults was 9 to 14 ms.

## At full size

| Stretch | Read p99, ms: A | B | Longest call, s: A | B | Calls failed: A | B |
|---|---|---|---|---|---|---|
| All processes start, just after the load | 82 | 25 | 1.4 | 0.3 | 0 | 0 |
| Steady | 38 | 21, 17 | 1.0 | 0.2 | 0 | 0 |
| The roll | 39 | 23 | 0.5 | 0.3 | 0 | 0 |
| The floor rises | 30 | 19 | 0.5 | 0.2 | 0 | 0 |
| All 2,000 processes restart | 55 | 22 | 0.6 | 0.2 | 0 | 0 |
| The re-key | 25 to 29 | | 1.1 | | 0 | |
| The rollback | 25 to 28 | | 1.5 | | 1 | |
| A machine loses power for 8 s | 33 | 20 | 2.6 | 1.5 | 0 | 0 |
| A machine is cut off for 10 s | 36 | 24 | 1.6 | 1.9 | 0 | 0 |
| A machine's packets are 2 s late, for 12 s | 42 | 20 | 1.5 | 1.6 | 0 | 0 |
| A machine is lost in the re-key, and its replicas are rebuilt | 30 to 46 | | 2.4 | | 1 | |
| A zone is cut off for 20 s | 326 | 295 | 10.1 | 3.3 | 23 | 5 |
| The five nodes of the control group are killed for 15 s | 590 | 237 | 11.1 | 10.1 | 41,785 | 50,425 |

- Read p50 in the steady stretches was 4.8 ms in A and 3.5 to 3.9 ms in B. In a further steady stretch on B's machines, Lethe's p50 and p99 were
  3.7 and 17.7 ms, and those of a plain TCP echo of 9 KB beside it were 3.0 and 13.8 ms.
- After the restart in B, every process had its first answer within 0.5 s of its start. The control leader used 0.75 cores, against 0.56 before.
- Reads and writes go on without the control group. But its nodes also hold shards, and those with two replicas among them were down.
- A process learns of each shard's new leader by itself, and waits 250 ms on a silent node first. That is the p99 while a zone is cut off.
- In A, 65 million rows moved and 74 million were restored, beside 10,000 erases. The 1,200 shards split into more than 1,670, and 400 moves were ordered.

## From 3 nodes to 300

Each node has two cores, 567 owners, and 6.7 processes that have 1.3 cores together. The commit is `a14496c`.

| Nodes | Cores that a node uses at 1,111 calls a second | Calls a second per node, in `saturate` | Against 3 nodes |
|---|---|---|---|
| 3 | 0.43 | 6,065 and 6,310 | |
| 30 | 0.45 | 4,944 | 79.9% |
| 300 | 0.46 | 3,640 | 59% |

At a fixed rate a node's cost is flat. In `saturate`, no node used more than one of its two cores, and a call's median time
doubled from 3 nodes to 300. What limits it there, among the tunnels, the hosts and the load machines, was not isolated.

## 1,000 nodes and 10,000 leases

1,008 nodes with 4,032 shards and default flags ran on 21 machines of 4 cores, and 10,000 processes on 10 machines of 8, at `d91ffa8`.
The table at the top has three stretches of 30 s, from `--processes 10000 --rate 0 --acts steady,steady,steady,restart`.
In the restart the control leader used 0.66 cores, and the slowest process had its answer 2.4 s after its start.

The control leader has a connection from every process and node, so **give the control group's nodes the [memory and
descriptors](../docs/reference/limits.md#connections-and-memory) for that many**. Short of them, it turns processes away, and their leases lapse.

## The check can fail

On three local nodes, with `--owners 100 --processes 4 --rate 100 --erases 300 --rekey-one-in 1 --acts steady,rekey --hold 8s`,
it caught each of the four planted bugs that were tried, as recorded at commit `ad4a9ea`:

| Bug | Violations |
|---|---|
| `follower-serves` | 22 of P3 |
| `erase-skips-horizon` | 94 of P2 |
| `expiry-waits-for-log` | 2, in the read-back |
| `rollback-restores-erased` | 421 of P2, 44 of P5 |
