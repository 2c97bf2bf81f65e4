# The peak on twelve machines

The figures are in [docs/scale.md](../docs/scale.md).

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
