# The last shard of a re-key

**Problem.** On [300 nodes](real-machines.md) a re-key was mostly tail. The last shard ended 2.3 to 5.2 times as late as nine tenths of the rows, and on starved hosts each direction took over 50 s.
Each such shard had an owner of a million rows, of which 39,000 moved. The goal was twice the time of the others.

**Method.** Three nodes with 12 shards shared three cores of a virtual machine with the stand-in's load. Its 1,700 owners give each node about as many rows to lead as at full size, and one giant has 41,700 that move.
The nodes were restarted with the old and the new build in turn, on the same data, for one re-key and its rollback each. A proxy added delays. All calls were judged and all rows read back, and none was wrong.
The *tail* is the time in which only the giant's shard had work left. The *ratio* is the whole pass over the time before that.

**Limit.** A giant's row costs each voter about 3 µs in its entry, and is charged as much again for its write-back. So the tail needs 0.25 s of a core.
At full size a node has 21,700 rows to move, and the giant's voters 60,700. So **while all nodes work at one rate, the ratio is 2.8.** It falls only if the last ones go faster than all did before.

## What it waited for

A log of every batch showed that the shard hardly computed. Its rows were the cheapest of all, and the check ended within 1.1 s, since [the foothold](rekey-foothold.md) and [shelves](shelves.md) had already dealt with that.
It waited for whichever of three limits was lowest.

| Limit | Rows a second | Change |
|---|---|---|
| The default pace is one leader's. In the bulk a node applies that of three. | 3,200 | The default counts the leader's portion among the shards that have work left. A pace that was given stays as it is. |
| A shard has one batch under way, of 2 ms of work. | About 16,000, with 30 ms between nodes | A batch has as much work as its voters allow during its round trip, divided among the leader's shards, up to 2,048 rows. |
| Other work kept threads waiting 2 ms for a core, so two followers gave a sixty-fourth of one for 20 s. | About 1,800 | Once five sixths of a node's shards have ended, only delayed calls take the share below an eighth. |

## Measured

The first two changes were each measured where the others do not bind. The third was measured together with them.

| Setting | Pass | The tail before, s | Now | Ratio before | Now |
|---|---|---|---|---|---|
| The default pace | Move | 12.8; 12.9; 12.7 | 4.2; 4.4; 4.3 | 6.1 to 6.6 | 3.0 to 3.3 |
| | Restore | 12.8; 13.0; 12.8 | 4.4; 4.3; 4.2 | 5.7 to 6.2 | 2.8 to 3.0 |
| `max`, with 30 ms between nodes | Move | 2.4; 2.0; 2.3 | 1.3; 1.1; 1.1 | 2.3 to 2.8 | 1.7 to 1.8 |
| | Restore | 2.0; 2.7; 2.3 | 1.5; 1.4; 1.2 | 2.1 to 2.7 | 1.7 to 1.9 |
| `max`, beside 18 busy processes | Move | 17.8; 4.2; 10.0 | 4.3; 3.6; 4.7 | 2.0 to 2.5 | 1.6 to 2.1 |
| | Restore | 7.3; 11.8; 10.1 | 6.5; 4.9; 3.9 | 2.7 to 3.7 | 2.1 to 2.6 |
| `max`, with neither | Move | 1.0; 1.4; 1.5 | 1.6; 1.3; 1.5 | 1.8 to 2.4 | 2.4 to 2.9 |
| | Restore | 1.6; 1.6; 1.3 | 1.4; 1.6; 1.6 | 1.8 to 4.2 | 2.6 to 3.7 |

No call failed in those. Reads pay a little while the tail lasts:

| Read p99 in the six tails, ms | Before | Now |
|---|---|---|
| The default pace, whose bulk has 4.5 to 8.3 | 3.4 to 5.0 | 5.2 to 8.9 |
| 30 ms between nodes | 38 to 43 | 40 to 43, and once 58 |
| Beside busy processes | 51 to 64 | 49 to 66, and once 85 |
| Neither | 5.8 to 11.1 | 7.0 to 10.6 |

**A full machine** is what the least share is for. Three nodes shared one core, of which 10,000 calls a second took 0.66 to 0.87, and store version 6 had loaded the rows. Each pass was watched for 45 s, at the default pace.

| | Before | Now |
|---|---|---|
| Failed calls | 0; 0; 0 | 0; 0; **67** |
| Calls over 1 s | 547; 677; 6,326 | 0; 741; 797 |
| Read p99 in the move's tail, ms | 281; 664; 1,155 | 106; 336; 684 |
| In the restore's | 42; 37; 151 | 21; **795**; 51 |
| Rows moved in those 45 s | 53,800; 37,400; 35,500 | 41,500; 41,700; 36,800 |

Both builds stall there, and the new one is no quicker. The run with the failures had 50 calls over 1 s before its move began. So these runs do not show that the changes caused them, and do not rule it out.
The likely cause of the stalls is still one fold of a large owner's old pages, which has no rest in it. That is not traced.

## What stands in the way

- **At the default pace the ratio is 3,** which is the limit above. Without any pace the tail takes 1.5 s, but its read p99 is 7 to 11 ms.
- **In calm at `max` nothing was gained.** The re-key's own work makes calls wait a little, so it has between an eighth and three eighths of a core. The others end within a second, which leaves the ratio near 3.
- **At full size no gain shows.** [On the same machines](real-machines.md#where-ms-time-went) the new build's passes were slower than the old one's, in one run each.

| Idea | Why not |
|---|---|
| The giant's rows cost more, or the pass scans the others | A wrong guess. They cost 3 µs against 5 to 10 for small owners, each of which has a head to open. |
| Several batches of a shard under way | An entry names its cursor, which is known only once the one before has applied. That needs a new store version, and larger batches do the same. |
| Let the largest shard go first | Its voters have the same rows to move in any order. |
