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
