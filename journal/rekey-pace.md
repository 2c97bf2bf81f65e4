# The check and the pace of a re-key

On 50 million records the check had not ended after seven minutes, and at `max` a move failed calls. [Scale](../docs/scale.md#a-re-key-beside-a-steady-load) has today's figures.

## The check

Every replica read every row, in entries that writes waited behind. The leader now reads snapshots alone, and logs four findings a second.

| Dead rows | Outcome |
|---|---|
| Log a list of their owners | Not built. It needs a second pass, with bounds and a cursor of its own. |
| Stop only at those under a new name | Not built. The barrier shows no dead row's name. |
| **Stop at any, and let one logged batch pass it** | Chosen. It leaves the very rows that the old check did, and a test holds the two equal. |

A row takes 2.1 µs in `BenchmarkInspection`, and took 2.9 while its twin's value was allocated. So the check is bound by its share of a core, and not by the disk.
The audit stays in the log. It works by owner, took 2.6 s for 3.8 million rows, and each replica should see its own evidence. A commit has no pass any more.

## The pace

| Step | What it showed |
|---|---|
| The leader's own pacer | It cannot see followers, who do two thirds of the work. Nor can a thread see that it has waited for a core. |
| Each voter tells an allowance, in equal parts to its leaders; the kernel's run queue is a sign | 2,900 rows a second per node, with six nodes on four cores. A node is in all its own shards, so its sixth was what bound it. |
| Parts by shards | On a host that took 60% of the processors' time away, 0.7 million rows had not gone there and back in five minutes. A batch's wait for a core was charged as its work. |
| A batch is charged by the cheapest of the last few dozen; each shard may have one under way | 5,300 to 6,800 on the four cores. The two were not measured apart, nor from [the lists' stall](handed-validities.md#lists-stalled-the-node). |
| Half of the cores beyond two, for a quarter of all | On 12 machines of 8 cores, the move rose from 6,700 to 9,400 with this and the step before, under another load. But one node, which had lost cores to its host, refused 16,760 calls in the check. The check now keeps its extra cores only while no call waits long. |
| Signs at 2 ms and 0.2 ms, for 1 ms and 0.1 ms | Six calm nodes on seven cores already wait 0.10 ms for a core, so `max` was no faster than the default. At 0.18 ms, read p99 was up to 1.5 times calm. |

The last step has no quiet run. One at full size, on a host that took half of the time away, had not ended after eight minutes.
On the four cores of a busy machine no call failed, and the move did 5,700 to 6,100. But at `max` read p99 was 3.4 times calm, and erases took 736 ms. That is not traced.
A sign that compared with the node's own calm would need no such constant, but a re-key outlasts any calm.

With one node held to half a core, no call failed, and the move did 3,000 to 3,700 rows a second per node. Erase p99 reached 701 ms.

## The default

Twelve nodes need 11,600 rows a second each for 500 million in an hour. At 15,000 the move takes 46 minutes, which leaves the check its time.
So that was the default for a while (`d3145974`). But turns then kept only 37 to 58% of their yield, and read p99 rose up to 3.6 times, against 76 to 82% and about 1.5 times at 2,000.
A default should go unnoticed, and 2,000 takes 300 nodes through 500 million rows in 14 minutes, so it is back. A dense cluster in a hurry asks for more.
A higher pace costs a light load more of its turns per CPU-second. At the old pace of 2,000, `compare` kept 80 and 82% of them, and store version 4 kept 71 and 91%. That was on the robbed host, and shows no difference.

## Work or waiting

The rates of `.ci/spiral change` are what the least share gives. An eighth of a core, at twice 4 µs for a row on each of three replicas, is 5,200 rows a second per node.
So the pacer does wait, but for a multiple of the work, and a larger share would cost the reads. The way left was a cheaper row.

`perf record -g` of all six nodes, on four cores with 0.9 million rows and 1,100 turns a second, gave these thousandths of a core:

| | Calm | Move at `max` | Rollback at `max` |
|---|---|---|---|
| All | 1,091 | 2,927 | 2,463 |
| Reads | 178 | 625 | 418 |
| Evaluating the re-key's batches | | 352 | 418 |
| Of that, the proof | | | 200 |
| Commits of all batches | 34 | 111 | 71 |
| Writing tails back | 3 | 122 | 87 |
| Finding twins, for reads and batches | | 206 | 201 |
| System calls, for anything | 479 | 809 | 678 |

The stand-in's re-key changes keys, and both earlier savings, for twins and for the proof, gave up on such a re-key. Twins were 44% of the check.

| Change | Measured by | Before | After |
|---|---|---|---|
| A scope's twin is remembered unless a variable is both in it and in a key | `BenchmarkMigration/keys=true/erases=2`, µs a row: check | 1.07 | 0.57 |
| | Move | 5.5 | 3.7 |
| Rows share a proof whenever they have been in the same namespaces | Restore, with the change above | 9.3 | 5.8 |
| | Restore where keys stay, which now compares each row's namespaces | 7.4 | 8.3 |
| Both | That cluster, rows a second per node: check | 61,600 | 105,600 |
| | Move, at 15,000 and at `max` | 7,500; 5,100 | 9,300; 7,000 |
| | Rollback, likewise | 3,600; 3,300 | 4,960; 5,300 |
| | Read p99 in ms, calm and at worst | 8.5; 106 | 16; 42 |
| | Erase p99 in ms, early in the move | 362 | 532 |

Each is one run on a shared host. Where keys stay, the move also read 9% slower, though little has changed for it, so the restore's loss may be noise.

The check had two waits that were no part of its share. Each rest began when its step ended, so a late timer's delay was lost, and a rest is about a millisecond.
And under strain, a node with gathered leaders checked for three nodes on the share of one. Both were found by reading, and mended together.
The default pace also held the check to 64,000 rows a second, and now to 128,000.
That step (`1c6d9f5c`) has shown no gain. Its one run checked 73,200 rows a second, but its calm took 1.50 cores for 1.05, and the move and rollback, which it leaves alone, were 14 to 30% slower too.

### What stays out of reach

- **Read p99 within 1.5 times calm.** Reads gain more CPU than the batches take. A list looks under two names, merges the runs of a long tail, and encodes each row anew.
- **Erases early in a move.** That is not traced. The rollout's took 54 ms in the first of these runs.
- **A giant owner.** A shard has one batch under way, and a node checks on one core. Nothing here shortens that tail but the cheaper row.

### Earlier runs

The six nodes shared seven quiet cores, under 2,000 turns a second.

| | Store version 4, 0.9 million rows | Commit `f5ff3f32`, the same | The same, 3.8 million |
|---|---|---|---|
| Calls that failed | 1,216 | 0 | 0 |
| Rows a second per node: the check | 13,200 | 37,700 | 34,900 |
| The move, at a pace of 15,000 and at `max` | 1,700; 2,500 | 4,600; 3,700 | 4,900; 5,200 |
| The rollback, at `max` | 2,400 | 1,800 | 4,100 |
| Read p99, ms: in calm, and at worst in the re-key | 32; 848 | 28; 41 | 22; 15 |
| Erase p99, ms: at worst in the re-key | 3,156 | 188 | 56 |
| In the rollout | 548 | 70 | 252 |
| Bytes written for a moved row, on three replicas | 12,000 to 13,000 | 2,600 to 2,700 | 2,400 |
