# Data larger than memory, and the store's part of a put

## The problem

`cold` gave 2.2 times PostgreSQL, where the floor is 3. Puts gave 0.44 of Valkey, where it is 0.5.

Unless a figure says otherwise, it comes from `perf` on a busy virtual machine, in the nodes' µs for a turn, from one profile each. The cluster had
`cold`'s data and limits, but was loaded once and then restarted with each build. Its answers were not judged, and it shared two cores with its clients.

## The roofline

A loop in C measured what that machine's kernel takes for a read, in CPU µs:

| Read | 4 KiB | 16 KiB | 64 KiB |
|---|---|---|---|
| Alone, from the kernel's cache | 8 | 7 | 17 |
| Alone, through that cache, with its eviction | 60 | 60 | 111 |
| Alone, direct | 69 | 48 | 59 |

One after another, reads of 8 KiB took 38 to 45 each. Announced 32 at a time they took 11 to 14, and as one asynchronous, direct batch 8 to 10.

A turn needs two reads of the disk, 60 µs for its rows and a tenth of that for checksums. It also owes one or two write-backs of about 30.
So storage could do with 300 µs, and it took about 1,300. The other 1,100 are sockets, Raft, syncs and applying, on processors whose caches are cold at this rate.

## What was kept

| Cost | Change | Before | After |
|---|---|---|---|
| Pebble's iterator, and its lookups of the root and the erase state | Directories that hold those for all owners, and a reader that loads values without a snapshot | 150 | 15 |
| A read ran until its first miss, and then again | It goes on from the miss | 19 | 0 |
| Write-back's reads, one after another | It announces 32 owners' at once | 197 | 61 |
| A new goroutine for each lane and job grew its stack | Goroutines are used again | 39 | Under 10 |
| The collector and the sweeper | A late reply's buffer, and write-back's, are kept. The leader allocates 71 KB a turn, not 116. | 79 | 50 |
| Each cold read took a lane | Only while reads wait for over a quarter of the time | Not measured alone | |

The third row's first profile had more write-backs than its second, so the roofline's figures are the better guide.

A root had taken 224 bytes beside its value, and stood on trial among values of 50 KB. So it was gone long before its owner came back, though it saves
five hundred times more for each byte.

Scans and passes also announce their reads now. `go test ./internal/io/disk -run '^$' -bench Cold` gave, in three alternating pairs:

| ms | Before | After | CPU before | CPU after |
|---|---|---|---|---|
| A scan of 50,000 rows | 171, 204, 262 | 46, 44, 43 | 86, 101, 107 | 33, 32, 30 |
| A scrub of 2,000 owners | 599, 714, 928 | 346, 438, 422 | 366, 398, 430 | 277, 295, 305 |

At peak a put took 122 µs in the nodes, and its profile was flat. These are µs a put, on four cores:

| Change | Before | After |
|---|---|---|
| Shedding a file of the commit log reads only its live entries | 3.4 | 1.4 |
| A fold tells namespaces apart by their slots | 1.4 | Under 0.5 |
| A loop of its own looks for a name in a tail | 2.0 | 1.1 |
| A search of postings begins where the hash should lie | 2.5 | 2.0 |
| Jobs grow no stack | 1.7 | 0.8 |

## Together

`compare` on a 32-vCPU machine that ran nothing else, with every answer judged. `7e8c8d45` has other work too, such as shorter rounds and a quicker check of JSON.

| | `793d8a3a` | `7e8c8d45` |
|---|---|---|
| `cold`, turns per CPU-second | 540, 457, 398 | 634, 678, 596 |
| Servers' µs a turn | 1,478, 1,760, 2,014 | 1,127, 1,106, 1,253 |
| Clients' µs a turn | 374, 430, 496 | 449, 369, 425 |
| Read p99, ms | 3.5, 4.0, 3.9 | 2.4, 2.4, 2.2 |
| The largest node's MiB, of 144 | 122, 121, 120 | 119, 117, 120 |
| Puts per CPU-second, over Valkey's | 0.42, 0.38, 0.45 | 0.43, 0.43, 0.48 |

The host was busy during the third run of `793d8a3a`. In the first of `7e8c8d45`, puts went in rounds, with a median of 4.6 ms in place of 0.9.
PostgreSQL did not run.

## What failed, or was left

| Idea | Result |
|---|---|
| The loop's worker waits for the disk itself, and wakes no other | The profile promised 100 µs. In six pairs, servers' over clients' time was level, and on cores of its own read p99 was worse in two of three. The trial was to pass no `BeforeWait`. |
| Huge pages under the heap | A cached list took 8 to 19% less, but applying a put 26 to 39% more while the heap grew. |
| Direct reads | They would save about 70 µs here, and lose the kernel's cache, which is larger than the node's own on most machines. Not built. |
| Direct appends of pages | About 3 µs a put, but a new leader would find nothing cached. Not built. |
| Recent values in a chain, so that write-back reads none | The merge reads as many later, and each cold turn more. Not built. |
| Using evicted values' memory again | At most 3%. One reference that outlived its read would show another owner's rows. Not built. |
| Dated ids for Python's and TypeScript's keys | [7 µs a put](request-ids.md), for a change of protocol. Not built. |

## Wrong guesses

- The first profile had no write-back at all, since the restart had left the tails below their budget. In a steady state it was the second largest cost: nearly
  every cold put is alone in its tail, on three replicas.
- Bytes seemed to be the cost. Checksums and the kernel's copy are 12 µs each. What costs is each separate trip: to the device, to another thread, or to a page that the processor has not seen lately.
- Once write-back took roots from the directory, the model test met a job that deleted the root which a snapshot had just brought. The directory was
  not the cause. The owner had stayed on write-back's list after its range was dropped.

## An owner without rows

Every read of an owner who had no memories took a snapshot. The barrier asks for no rows once it finds no erase state, so the missing root was never cached.
It showed as a test in which 12,288 gets of such an owner overflowed its share of the node's memory: in 13 runs of 18, with six at a time on three cores.
I first blamed the lanes' shedding, and then the test, and both were wrong. With the root cached, 24 of 216 still failed, for a second cause with the same message.
The client let in 12,288 calls of one owner, but a lane that a stall had narrowed queued only 8,192. With room for all, none of 144 failed.

## Lookups in store version 7

A put with an idempotency key looks for [its id](../docs/internals/storage.md#request-ids), and mostly finds none. After four misses in a family of such keys, the
family is read into a Bloom filter in memory, which answers from then on. It is read only once its
misses have cost as much as reading it would. When the filter is full it starts again.

The tables' own filters hold each name, but only one key for all of an owner's rows, and one for each of its namespaces.
So a list reads only the levels in which the owner has rows.

A short read that misses the cache runs where it arrives. While a node's reads wait for the disk over a quarter of the time, they run
in 32 lanes instead, so that one connection can keep a disk busy. Replies of over 256 KiB do not count, since
so many of them at once would outgrow a small node. A reply of over 2 MiB is made again in lanes that are as many as the node has
memory for. So is one of over 256 KiB, while too many short reads are under way to allow each more.
