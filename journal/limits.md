# What a client may hold

Each connection had its bounds, and nothing bounded their sum. To find out what that cost, crowds were set on three nodes and a gateway
(1 GiB each, sharing 10 cores of a busy machine) while 400 small calls of other owners went through in 4 s. A refused noisy caller
paused for 200 ms. One run each, so the counts say more than the times; peaks add up over the rows.

| Crowd | Before: others' calls that failed | After | Gateway's peak before | After |
|---|---|---|---|---|
| 5,000 headers without a body | 400 | 0 | 149 MiB | 155 MiB |
| 5,000 erases of one owner | 81 | 0 | 706 MiB | 696 MiB |
| 2,000 gets of one owner's megabyte | 105 | 0 | 4,953 MiB | 749 MiB |

## Options

- **Deadlines alone.** Short enough to protect the server, they cut off an honest client on a slow link; a minute lets 4,096 silent ones
  stop a gateway. That was the old design.
- **A semaphore on bytes.** It bounds memory, but those who stall keep their share until a deadline, and everyone else queues behind them.
- **Evict the oldest when full.** Under an honest burst it kills those who are closest to done.
- **Evict only who has kept the server waiting for a second, and otherwise refuse.** Chosen, as `ration.Room`. One type serves for
  connections, bodies, frames and replies. The middle two were argued, not built.

For requests under way, a fixed cap for each owner is too low when the gateway is idle or too high when many are greedy. So what one may
hold is a multiple of what is free.

## Wrong guesses

- **That bounding the sockets bounds the replies.** With that in place, 40 requests for 20 MB each took a node of 256 MiB to 1,145 MiB:
  the replies were all being made at once, before any reached a queue. A read now gives up at 2 MiB and starts again in a narrow lane. The
  same crowd then reached 161 MiB.
- **That a gateway can take room once it sees a reply.** By then the bytes have arrived: 2,000 gets of a megabyte, over 12 owners, took it to
  3,279 MiB. Now a read tells the node how much it has room for. That crowd reached 816 MiB. The price is a second read for a reply above 128 KiB.
  Its other owners still lost 150 calls of 400 (329 before), since twelve noisy owners look like plain overload to the session's gauge.
- **That an import's window in bytes bounds its memory.** Short lines cost more in structure than in text: 100,000 lines took 183 MiB, and a
  million 236. With 400 bytes charged for each line and a window of 12 MiB, they take 82 and 86, in 3.3 and 22 s against 4.2 and 23.

## Left

500 writers of a megabyte, all one owner, fail none of the others' calls, but raise their median from 2 ms to about 250.

## The rules at store version 7

| | Share | By default |
|---|---|---|
| Connections | One for each 64 KiB at a node, 96 KiB at a gateway, or 320 KiB with TLS. At most `ulimit -n` less 4,096, or half of it if that is more. | 16,384, 10,922 or 3,276 |
| Connections to a node's `--metrics-listen` | The newest 64 | |
| A node's open tables and segments | A quarter of `ulimit -n`, up to 2,048. A node refuses to start if that limit is below 1,024. | 2,048 |
| Requests of 4 to 64 KiB, while they arrive or wait at a gateway's gates | A 32nd; a sixteenth at a gateway | 32 or 64 MiB |
| HTTP headers of more than 4 KiB or about 50 lines | A sixteenth | 64 MiB |
| A node's read buffers of over 4 KiB | A 32nd | 32 MiB |
| Requests of over 64 KiB, arriving or in hand | A sixteenth | 64 MiB |
| Replies of over 64 KiB, on their way out | A sixteenth | 64 MiB |
| A gateway's requests in hand, their replies, and the embeddings that it computes | They have gates. | 128, 256 and 64 MiB |
| A node's messages from its peers, while they arrive | Another sixteenth, so clients never hold up replication | 64 MiB |
| Replies of over 2 MiB that a node makes at once | One for each 300 MiB or so | 3 |

When a share is used up, the client that has kept it waiting longest is disconnected, if that is more than a second. If there is no
such client, the newcomer gets `overloaded` within about a second, or its new connection is closed. Requests of up to 4 KiB need no share.

A gateway, or a node with TLS, takes a sixth more connections and keeps those open for newcomers. For that, idle ones go, and then a key with at least an average share loses each after its reply, or sooner if none is free.
Connections whose last request showed no key go first, however busy they are. A new one has a second to show its key. If such connections
are over an eighth of all, it has only until as many newer ones have come. With TLS, a full process then accepts one connection a second
for each that it can hold, and the others wait in the kernel's queue: up to about 5 s at `--memory-mb 256`.

Connections take turns of 16 calls, on all but one of a node's cores, so that a flood cannot starve its replication. Four more for each core
may be waiting for the disk, or sending something large. An idle connection costs a node on Linux about 2 KiB, and more with TLS. Its read buffer
grows to 64 KiB if its calls need that and there is room. A client may send 16 KiB for its TLS handshake.

A gateway first lets a read return 128 KiB. If the reply is larger, it takes room and reads again, so a search with a reply that
large runs twice or more. Once such reads hold an eighth of its memory, further reads may return 32 KiB (8 KiB at `--memory-mb 256`). One with a larger
reply queues for up to 3 s, and then reads again or gets `overloaded`.

A batch that reads and writes takes room for the largest reply that it could get, while such room is under a sixteenth of the memory. Otherwise its reads
run alone first, to find their size, and so count twice against its key's rate. If they use that up, the batch waits until they are paid for.

### Replication

A node's shards share one **budget** for replication, however many they are. It is an eighth of the owners' share:
512 KiB at `--memory-mb 64`, 1.25 MiB at 128, 8 MiB at 256, and at most 32 MiB.

| What | Bound | Past it |
|---|---|---|
| Entries in memory that are yet to be applied | The budget | They are read back from the log. |
| Entries that followers have yet to sync | Twice the budget | The node drops appends, and gets them again later. |
| Entries that are committed and not applied, counting 1 KiB more for each | Half the budget | The node withholds its acknowledgements. It falls behind in its leaders' logs, and in the end gets a snapshot. |
| Stored entries on their way to a peer that is behind | A quarter of the budget, and one append of 1 MiB | Shards take turns. Two at a time read up to 512 entries from the disk, off the loop. |
| Jobs for the shards that a node follows | One for each core, and two at least | Those shards take turns, so that the ones that it leads do not wait. |
| Snapshots | They have limits of their own. | The others wait. |
| Mail that waits for the node's loop, or for a peer's socket | 2 to 32 MiB each; twice that for small frames, such as heartbeats | It is dropped, and sent again. |

So a shard commits no faster than a majority of its replicas apply, and one slow follower holds up only bulk work. Writes that come faster wait their turn before the log.

A leader that is slower than its peers gives its shards away.

### Bulk work

Bulk work waits for a voter that **lags**: in some shard it has yet to apply what the leader had applied over 0.5 s ago. The wait is its lag less that half second.
Once it has caught up, the wait halves every second. A node that is silent, or whose disk is stalled or full, does not count.

| Work | Waits | At most |
|---|---|---|
| An import, or a batch of nothing but puts that has over 10 of them, or several with over 64 KiB of values | Before it is logged | 2 s, or a quarter of the time that the call has left |
| A re-key, a rollback or a conversion | Between a leading node's batches, over all the shards that it shares with the laggard | 1 s, for usually 64 rows |
| A single put, and any batch that reads, touches or erases | Never | |

No write is refused for that. Once a third of the node's room for requests is taken, further ones do not wait.

A renewal counts as its rows, and a touch as 8 KiB.

On nearly full disks, a leader lets in a quarter of what a replica can spare or lend at a time. A further touch waits for up to 9 s, and a renewal for 1 s. It then gets `unavailable`, with the cause.
Touches, renewals of up to 96 KiB and larger renewals are counted apart, so that touches cannot make records expire.

| Costly reads | These have lanes of their own. A read is costly once it has examined 8 MiB and taken 20 ms, or 256 KiB and 200 ms. Bytes count once for each condition of a filter. If others wait, its turn ends after 2 s, and each next turn is twice as long. |

### The control group

Its leader checks each call before it logs it. Sizes are of the JSON, in which a character such as `<` takes six bytes.

| | Limit | One key may have |
|---|---|---|
| An admin call | 64 KiB | |
| Calls for the status, at once | | 64 |
| Calls that wait for the log | 8 MiB, counting 512 bytes more for each | Half |
| Leases | 100,000, with 8 MiB of names | Half. In the last quarter, a thousandth of what is left. Gateways may take the rest. |
| Names in a lease | 200 bytes each, and 32 callers. The rest is cut off. | Its callers go unnamed once it has a third of those 8 MiB, or all keys have half. |
| Admin calls of the last 20 s or so, which are remembered for their repeats | 10,000 | Half |
| Keys | 10,000, in 6 MiB | |
| Policies | 1,000, in 1 MiB | |
| Migrations, past and present | 2 MiB of names and patterns | |
| Nodes, past and present | 2 MiB of addresses and zones, or about 20,000 | |

Where a key may have half, it may take more only while it holds less than is left. It takes more than a thousand keys to use up the leases.
All who ask for the status or a floor share one answer until the group's state changes, for at most 100 ms. The status has the newest rollbacks' reports, up
to 20,000 shards in all, and `lethe migrate report` has each.

No message between processes is larger than 32 MiB. A call or a read's reply that would be gets `too_large`, and a node logs an error for a message to a peer.
