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
