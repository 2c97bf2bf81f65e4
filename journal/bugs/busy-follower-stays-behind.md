# A busy follower stays behind for as long as the load lasts

**Since then.** Store version 5 [lets a busy follower catch up](../laggards.md), and the test passes. It does not cover a starved node that needs snapshots.

No data is lost and no answer is wrong, but `can-stop` refuses to stop its peers meanwhile.

**How it showed.** A tester of the core saw a node catch up only after 75 s and 82 s, where the promise check allows 60 s (`hung+backup`, seed 1019; `upgrade3+tls+doors`, seed 1016).
In a repeat of each, the first held. The second took 65 s in one round, and in another had not caught up after 185 s. Five nodes and their clients shared three cores of a machine with a load of about 80.

**Cause.** It was node 2 each time. As the only node of its zone it holds a replica of every shard, so it has the most to apply. A shard commits at the pace of its faster majority, so nothing waits for it.

An entry whose rows are not cached is evaluated off the loop, and its shard goes on only in a later turn. Up to 16 small writes are read ahead, and a re-key's batches are not.
So a shard applies at most 17 such entries a turn, and a busy node's turns are long: node 2 took about 110 a second.

A third run sampled why its shards waited while they were behind. It caught up in 29 s.

| Waited for | Share |
|---|---|
| An evaluation off the loop | 87% |
| Write-back | 9% |
| Entries from the leader | 2% |
| The same, while it withheld an acknowledgement | None |
| A snapshot, a sync or its next turn | 2% |

So [the replication budget](replication-without-a-budget.md) was not the cause there. A follower that took 26 snapshots in another run (`return`, seed 1007) was not traced.

Later runs of the promise check on starved nodes missed the 60 s too, beside re-keys, splits and drains: seeds 6007, 6011, 6012, 6020 and 6024. In the last, a node with 22 groups, where the others had 12 or 13,
took up to five snapshots of a shard and had not caught up after 150 s. The test does not cover those snapshots.
In seed 6018 a shard needed such a follower, as another node rejoined after its upgrade, and all shards were served only after 51 s. That check had not asked `can-stop`.

| Attempt | Result |
|---|---|
| Read 256 entries ahead, also past a re-key's batches | The test passes with 256. On real processes node 2 still took 67 s, and waited mostly for write-back instead. It lacks CPU. |
| Have a follower that is behind read on the loop | Not built. A slow disk would then hold up the shards that it leads. |
| Have leaders slow down for it | Not built. One slow node would slow all its shards. |
| The same, for re-keys and conversions only | [Done](rekey-outruns-a-follower.md). Clients' writes can still keep it behind. |

## On store version 6

Five nodes shared two or three cores with their gateways and clients, under more calls than they could serve. A cell has each round's seconds until all voters were level once.

| | 128 MB, 3,000 calls a second | 96 MB, 700 calls | Anonymous memory at most, MB |
|---|---|---|---|
| Before | 55 | 3; 5; 20 | 83; 76 |
| Without the command line's parser, which each collection had marked (kept) | 3; 32 | 41; 19; 18; 51; 3; 25; 15; 25 | 85; 81 |
| And 9 MB more for the collector | 19; 26 | 14; 36 | 90; 82 |

The runs differ more than the builds. Level once is not caught up: in one round before, `can-stop` still refused after two minutes. Without the parser it took up to 43 s,
but that counts from when puts were served again, which took up to 120 s. The collector's room may shorten that. It was not kept, since it takes a node to its `--memory-mb`.

**Tests.** `TestAStarvedFollowerCatchesUpUnderLoad` showed it. `TestABusyFollowerKeepsUpWithWritesToColdOwners` and `TestACommandRunsWithoutItsParser` pass.
