# Recovery on starved nodes

**Problem.** On four nodes of 128 MB with under a core each, and more calls than they could serve, replicas stayed behind for minutes after
the faults had ended, and puts were refused for as long. The laggard spent a third of its time collecting garbage.

The figures are from the outside check of the promises. Its load has values of up to 100 KB, searches, erases, re-keys, splits, and a digest every 10 s.

| Cause | How it showed | Rule |
|---|---|---|
| Digests piled up. They share one pace, and each holds the tails of its moment. | Their buffers alone were 17 MB of a heap that had 68 live. | A node runs two at a time, and skips others. |
| Scouts took a wait for a core for one for the disk. | 5 to 18% of the CPU | Each read that the kernel's cache lacks pays for scouting eight entries. |
| A follower went back to its loop for every sweep, and every run. | A job waited 7 ms or more to apply five entries. | Its job goes on from run to run. |
| The collector had no room. The runtime and the gaps in its spans take 20 MB of Go's limit. | The goal was 38 MB, and up to 40 were live once calls queued. The node peaked at 115 MB. | The limit is at least 69 MB, where that fits. The command line's parser is dropped. |
| After a re-key, an owner's writes wait while each of its erases is proved. | A leader logged 40 writes a second, after 1.4 s at its gate. The cause was found by reading. | Such a write gives its room at the gate back, and a late erase takes no turn. |

## What each gained

Each row adds to those above it. These are single runs on a busy machine, with the worst round's seconds until all shards served, and until all replicas had caught up.
The limits are 30 and 60. No rule but the first was timed alone, and the second and third show no gain above the noise.

| | 6,000 calls a second, six cores | 750, three cores |
|---|---|---|
| Before | Over 120; stopped | Failed |
| Two digests | 83; 1 | 17; 98 |
| Paid scouts | With 256 MB: 11; 3 | 25; 1 |
| Jobs that go on | 65; stopped | 36; 19 |
| Room for the collector | 12; 15, but two erases stayed in doubt | 4; 11 |
| No parser | 5; 2 | |
| An owner's queue | 2; 5, but see below | 1; 1 |

**Wrong guesses.** Write-back's small jobs were not the limit: the store was hardly ever crowded. Nor were the digests the whole cause. The run with 256 MB showed that memory was.

**Cost.** A skipped digest is a comparison less. A small node has 9 MB less slack under `--memory-mb`.

## Left open

At 6,000 calls a second, one shard's re-key took 85 s in one run, and had not ended after two minutes in another. One node was overloaded throughout, while others had time to spare.
Overloaded nodes also turn sick one after another, so that leaders crowd on one of them.
