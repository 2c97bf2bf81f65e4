# Why erases were slow during change

In calm an erase of a busy owner takes 52 ms, which is one validity. Beside a rollout or a re-key its p99 was 0.6 to 1.8 s.
`.ci/spiral change` times a hundred such erases a second. It showed four causes.

## A new leader assumed the worst

Every erase in a shard waited 750 ms after a change of leader. A planned restart makes two such changes in each of the node's shards, a split one, and so does gathering.

| Option | Outcome |
|---|---|
| The leader stops granting, and sends what remains with the transfer | Not built. A transfer may fail, and its successor may still campaign at any later time. So the leader could grant nothing long for the rest of its term, and readers on slow links would starve. |
| One figure for the whole shard | Not built. One export, or one reader on a slow link, would make it 750 ms. |
| **The leader says what remains once its term has ended** | Chosen. It learns that from its successor's request for a vote, so the news arrives with the vote. It lists only the slots with over 50 ms left. |

The successor must know that nobody has served in between. It looks at its own log for that: a leader serves only after an entry of its term is committed.
A read that the former leader has admitted may still be waiting in a lane. It gets 50 ms at most, which the successor assumes of every owner.

Over a restart of six nodes in turn, erase p99 fell from 548 to 70 ms. After a crash the wait is as it was.

Of four planted mistakes, the simulator at first found only one in 300 seeds. Its workload seldom reads and erases one owner on both sides of an election.
It now does that on purpose, and finds two of them in 3 and 39 seeds. One needs two changes of leader within 750 ms, and has a plain test.
The fourth was no mistake: a follower may take a split's replies for its own, since it waits a second before it leads the child.

## One slow reply lengthened all validities

After a reply of 300 ms, a process asked for 600 ms in all its reads for a second. So a stall of any node held up the erases of every busy owner, for twice as long as itself.
This is from reading, and was not measured alone. Now a read that was sent after the first slow reply must be slow too. A slow link passes that test with its first re-read.

## Lists stalled the node

With both of those mended, erases still took 0.8 to 3.8 s in the first seconds of a move, in each of three runs, and up to 1,622 calls failed. The first guess was the shared disk.
A profile gave 44% of the nodes' CPU to lists, and 10% to the move.

A namespace had been erased by its new name, and was being listed by its old one. A scan stops at an erase only of the namespace that it reads. The hints that take a read over dead rows
were off while a re-key could move rows into that namespace. So each list judged thousands of erased rows, and rendered a twin's name for each, until the sweeper came.

A gap now covers all the prefixes of a scan. Those include the other names, so no live row can move into it. In the next run erases took 144 ms beside the move, against 109 ms in calm on that busy machine, and no call failed.

## A starting node was silent

With 3.8 million records, reads, puts and erases all had a p99 of 252 to 257 ms in the rollout, which is a client's patience with a silent node. A node bound its port before it opened its store.
It now closes each connection until it serves. That cause is from reading, and no quiet run at that size has followed.
