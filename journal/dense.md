# The peak on twelve machines

[The figures](#the-figures) are at the end.

## The question

On one machine of 32 cores, six nodes with 21 million records served 100,000 calls a second from 1,000 processes, and none failed.
The processes then used all of their 18 cores, so one machine can offer no more than a third of the peak.

That leaves a question for real machines. Do 12 of 8 cores serve the whole peak: 333,000 calls a second, from 2,000 processes, on 50 million records?
What do callers see when one is killed, cut off, paused or has a slow disk, and when it returns? How long does the rebuild of a lost one take, and what is the highest rate?

Each later run had its question written here first:

| Run | Question |
|---|---|
| B | Do four fixes end A's collapse, and how far do the machines then go? |
| C | Does the peak now survive each fault? |
| D | What of a roll from store version 4, a pause and a slow disk at the peak, and a re-key with its rollback? |
| E | Only the re-key and its rollback, which D did not finish |

## A: a collapse at half the peak

Hosts took 2 to 5 cores from three neighbouring nodes. Within 30 s half of all calls failed, though no node used over 4 cores.

| Seen | Cause | Change |
|---|---|---|
| A node that led nothing got 90,000 attempts a second | Each waiting call asked all replicas, 10 to 40 times a second | One call asks for all of its shard. In a model of a failover that leaves 2 to 5 attempts a call. |
| Such nodes answered `overloaded`, so callers stayed with them | The sieve and the memory gate came before the question of who leads, which went through the loop | A follower answers where the call arrives. |
| Four healthy nodes gave up all their shards | Each had won an election that took 6 s, and counted that as its lag | Time without a leader is no lag. |
| The planner moved leaders to those three nodes just before | Halves of split shards had shorter averages, so they looked hot as traffic began. It also counted a half as a whole. | It goes by shares of all requests, and by ranges. The run's `--replace-after 60s` had let it act so soon. |
| Some nodes led 16 shards, and others 2 | The planner counted preferred leaders, and all shards went to their first follower | It counts those who stand in. Shards begin with different followers. |
| Syncs seemed to take 0.7 s | Most likely the node's turn, which in a trace waited 35 µs for the loop's lock at each reply | An inbox. In B's collapse the turn waited 0.02 to 0.14 s of 2 s for all locks, against 0.26 s at a lower load before. |

B also had better machines than A, so **these changes were not measured one by one at size**. Each but the order of followers has a test.

## B: a full link stays full

With three nodes out, the others' tunnels filled. One node had 1.2 GB of replies in its sockets. They lapsed there and were read again,
so it served 55,000 reads a second where about 35,000 were wanted. The node saw no wait, so no lane narrowed. Yet in a closed loop the same cluster served 643,000 calls a second.

`TestAFullLinkCarriesFewRepliesThatLapse` has 200 clients on one link. This is the useful part of the link, at 1.2 times its capacity:

| The client | Useful |
|---|---|
| As it was | 8%, and then 0%, also once the load had fallen to 0.8 |
| Asks for a validity by the lane's last reply | 9% |
| And narrows the lane by replies that are 250 ms late | 65% |
| And waits twice the last reply's time before it asks elsewhere, which gives up its place in the lane | 68%, and 95% in the next 10 s at 1.5 |

Each overloaded node also called itself sick, and gave all its shards to peers that then did the same. A busy node now gives up a quarter at a time.
And a transfer that failed had left its leader without a lease for the whole term, so it now seeks a new one.

## D: past capacity

D's machines were slower, and could not carry the peak. Reads now kept within the link, but writes made up to 40,000 attempts a second at a node that was offered 2,800.
A turn has one put, so each was its own asker. A follower now says how long its promise lasts, and a refused write waits ever longer.

A third change, `b048f0fc`, left the heartbeats' delay out of what narrows the log's gate. With all three, refused writes fell by about half, and failures from 38 to 33%, on a tenth of the data.
The third was removed, since nothing showed its own gain. **Goodput past the network's capacity is still open.** A refusal costs a tunnel about as much as an answer, and leaders keep changing.

## Wrong guesses

- That the nodes would be the limit. They used under 2 cores at the peak. The processes used four times as many in all, since each call wakes a sleeping one twice.
- That an echo's highest rate, 527,000 in A, says what an open loop can carry. A closed loop batches by itself, and spares its slowest machine.
- That a quarter of the peak, which was clean in A, predicts half of it.

## Not done

- A re-key's check and its move each end with a long tail, in which few nodes work.
- A node took 3 to 17 s to open in the roll, mostly to replay its logs.
- A failover takes over a second, since a promise lasts that long.

## The figures

These are virtual machines (AMD EPYC, 8 cores, 32 GiB) on shared hosts, in three zones, with `--memory-mb 16384` and without TLS. Each run had new ones.

- All traffic of a machine goes through one thread of a tunnel. That is full at 26,000 to 50,000 calls a second, and the peak is 28,000 for each node.
- The hosts took up to 6 of a machine's 8 cores at times. From run B on, the nodes got the 12 machines that had lost least in a trial. In C's steady minute they lost 0.3 cores on average.
- The **echo** is 9 KB over plain TCP, between the same machines at the same time.

| Run | Commit | Load machines | Loading took | Calls judged | Read back |
|---|---|---|---|---|---|
| A | `793d8a3a` | 18 | 135 s | 39 million | Its second part |
| B | `f8dc7899` | 30 | 67 s | 129 million | Yes |
| C | `018ccbb5` | 30 | 68 s | 158 million | No |
| D | `09d7123c` | 25 | 246 s on store version 4; 118 s | 76 million | No |
| E | `4a840a5d` with the change of `c7afe1d4` | 6 | 72 s | 24 million | Yes |

### Without a fault

| Calls a second | Run | Seconds | Failed | Read p50, p99, ms | The echo's | Put p99, ms | A node's cores |
|---|---|---|---|---|---|---|---|
| 167,000 | A | 35 | **51%** | 1,900; 10,000 | | 10,000 | |
| 167,000 | B | 20 | 0 | 3.2; 18 | 3.0; 16 | 32 | 1.1 |
| 250,000 | B | 20 | 0 | 3.8; 17 | 3.4; 16 | 33 | 1.3 |
| 333,000 | B | 69 | **0.14%**, as a node lost half its cores | 6.0; 365 | 5.2; 72 | 586 | |
| 333,000 | C | 60 | 0 | 6.0; 31 | 5.0; 26 | 64 | 1.6 |
| 333,000 | D | 24 | **38%** | 3,000; 11,000 | | 11,000 | 3.1 |
| 643,000, in `saturate` | B | 20 | 0 | 13; 168 | 12; 163 | 444 | 2.7 |

In D two nodes had lost about half of their cores, and the other tunnels and most load machines were full. Past capacity, repeats and changes of leader take a share of
the network, so the cluster serves less than it could until the load falls. A later trial on D's machines, with fewer repeats, still failed 33%.
[One cause](bugs/full-links-serve-almost-nothing.md) has been fixed since. On one machine, overfull links now serve about three quarters of what they carry, where they served a sixth.

### With faults

Each fault hit one machine for 15 to 20 s. A cell has the calls that failed, and the longest call.

| Fault | A: 83,000 a second | B: 233,000 | B: the peak | C: the peak |
|---|---|---|---|---|
| It is killed | 0; 2.4 s | 0; 1.8 s | **15%** | 0; 3.3 s |
| It returns | 0; 1.0 s | 0; 0.4 s | **40%** | 0; 3.5 s |
| It is cut off | 0; 1.9 s | 0; 1.8 s | | 0; 6.0 s |
| It returns | 0; 0.6 s | 0; 0.5 s | | **1,034** |
| It is paused | 0; 2.0 s | 0; 1.9 s | | **292** |
| It returns | 0; 0.6 s | 0; 0.3 s | | **2.1%** |
| Its disk does 20 operations a second | 0; 2.1 s | 0; 1.5 s | | **1.4%** |
| It returns | 0; 0.4 s | 0; 0.2 s | | **1.5%** |

- In A these calls went to 5 million of the 57 million records that the nodes held.
- As B's machine was killed at the peak, two others had given up their shards because their hosts were busy.
- From the end of C's cut, one load machine had lost 5 to 6 of its cores. The failures ended when it got them back, and the nodes refused no call as `overloaded` in the 85 s that were examined.
  So they were most likely that machine's own, but the report did not yet say where calls failed.

### An upgrade and a re-key

D rolled from store version 4 to 5 at 83,000 calls a second, just after its load. That took 6 minutes, for 2 of which a script's mistake kept one node down. The store floor then rose in 2 s.
Of 30 million calls, 110,000 failed, nearly all in two spells at nodes that still ran version 4. That version had failed 2,600 in the half minute before, while it was copying replicas. So let its moves end first.
A roll from version 5 to version 6 [failed no call](bugs/upgrade-on-limited-links.md) on one machine, with limited links.

These re-keys of every record ran at the pace `max`:

| Run | Calls a second | The check | Rows moved a second | The move | The rollback | Failed | Read p99 in the move, ms |
|---|---|---|---|---|---|---|---|
| C | 333,000 | 163 s | 80,000 | Stopped after 46 s | | Only beside that load machine | 24 |
| D | 167,000 | 81 s | 113,000 | Stopped after 68 s | | **16,760** in the check | 112 |
| E | 40,000 | 37 s | 196,000 | 267 s | 287 s | 0, beside 10,000 erases | 23 to 38 |

### On one machine

At `793d8a3a`, six nodes on 14 cores held 21 million records, and 1,000 processes on 18 more cores made 100,000 calls a second, through a roll. None of 33 million calls failed or was wrong.
The nodes used 9 to 10 cores. The processes used all of theirs, so read p99 was 24 to 280 ms. The run reached its time limit before its other acts and its read-back.

Store version 4 ran once with 24 nodes, 1,020 shards and 2,000 processes on 17 cores, at `3c1fd22`. Of 1.3 million calls through a roll, a re-key and its rollback, 12 failed.
