# Running at 300 nodes

The figures are in [docs/scale.md](../docs/scale.md).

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
