# Data far beyond memory

**Problem.** A node must keep within `--memory-mb`, and beat PostgreSQL on ten times that much data. The first measurement
found these faults. The figures are single runs of one node with 3.2 million rows, uniform owners and its tables kept out of the kernel's cache.

| Fault | Change | Before | After |
|---|---|---|---|
| A read that waited for the disk held up its whole connection. The tables' Bloom filters held every key, and did not fit the block cache. | Lanes for cold reads; filters of runs. They were not timed apart. | 759 turns/s, read p99 12 ms | 1,875, 4.9 ms, and the same CPU a turn |
| With cgo, Pebble's cache lies outside Go's limit, and glibc kept an arena for each thread | One arena, and a heap limit less the cache | 668 MB of 512; 291 of 128 | 519 of 512 with the arena alone; about 130 of 128 with both |
| The live heap of a 128 MB node came near Go's limit, and the collector ran without pause | The owners' caches give way | 987 turns/s on three nodes | 1,910 |

The last row is from three nodes with 400,000 rows and the kernel's cache left alone. That fault grew worse with the second change, and shows only once the caches have filled: the first second of a run looked fine.

Starting the process again to set `MALLOC_ARENA_MAX` is ugly. The alternatives were C code to call `mallopt`, or a cache
of half the size in every build with cgo, which is Go's default where a C compiler is installed.

A cgroup would have bounded the kernel's cache exactly, but needs root. The bench drops both systems' files from that cache ten
times a second instead. The figures are in [Earlier figures](earlier-figures.md#disk-and-memory-with-a-key-for-each-row).

## The shares in store version 7

`--memory-mb` is divided as follows, after 48 MB for the program.

| Share | For |
|---|---|
| An eighth | Pebble's blocks and memtables. A memtable is an eighth of that, at most 64 MiB; in a small node up to a quarter, from 2 to 8 MiB. |
| 0.4% | That filter |
| Two fifths | Owners: a third of it, up to 256 MiB, for their tails, up to a quarter for their roots and erase states, and the rest for cached values. A small node gives them less, so that the collector has room. |
| The rest | Requests in hand, the index of Raft entries, and garbage |
