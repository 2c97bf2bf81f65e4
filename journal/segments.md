# Segments, or values in Pebble

**Problem.** With heads and pages as Pebble's values, `cold` was no better than before: 185 turns per CPU-second. Each row below is one run of
`compare --shape cold --systems lethe --duration 30s` on an 8-vCPU virtual machine (AMD EPYC) of its own, with a CPU profile running. The machines differed in speed
by up to a third, which the clients' column shows. The closed loop is 16 turns at once for 8 s.

| Build | Turns per CPU-s | Servers, µs a turn | Clients | Closed loop, turns/s | Disk reads a turn | KB written a turn | Files over values |
|---|---|---|---|---|---|---|---|
| `b29dbdf`, in a 4 s warm-up | 185 | | | 775 | | | |
| A read stops at the newest level (`7540617`) | 246 | 3,607 | 466 | 1,002 | 6.2 | 185 | 1.31 |
| The same without compression | 241 | 3,645 | 510 | 1,158 | 6.6 | 203 | 1.58 |
| Followers do not look for a put's name (`dfcdd83`) | 211 | 4,070 | 662 | 1,051 | 3.8 | 167 | 1.30 |
| And half of Pebble's memory goes to tails and our cache | 262 | 3,259 | 557 | 1,224 | 2.8 | 146 | 1.32 |
| And only the last level is compressed, with less in the caches; three variants | 286, 313, 329 | 2,874, 2,693, 2,558 | | | 3.5, 3.5, 3.0 | 181, 242, 187 | 1.36 to 1.39 |
| **Segments** (`eb24258`); four variants of sizes | 335, 422, 313, 325 | 2,362, 1,877, 2,508, 2,420 | | 1,851, 2,786, 2,515, 2,007 | 2.9 to 3.1 | 49 to 55 | 1.65 to 1.70 |

With values in Pebble, the collector took 23% of a node, compaction 11% and Pebble's gets 12%. A read allocated the block, its decompressed copy and ours. A write
went through the commit log, a memtable, a flush and about six compactions. With segments the collector takes 6%, and a read is one system call into the buffer that is cached.

| Option | Why not |
|---|---|
| Ingesting tables in place of a round's range | It rewrites every owner in the range, though at production size few in a hundred have changed. Pebble reports the compactions that this cancels as errors. Not built. |
| Pebble's own value separation | In the prototype, erased bytes outlived a full compaction in five runs of six. It would not spare the allocations. Not built. |
| A count of live bytes for each segment | Deleting a shard would have to read all its heads. A census of the roots is exact, and stores nothing. |
| Compressing values | Not built. The searches of files that test a purge would have to decode them. It is the price of this design: values that Snappy would halve take twice the room. |

The census first left an eighth as garbage, which gave the last column above. It now leaves a twelfth.
