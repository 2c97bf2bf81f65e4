# Overtaking an escort stalled erases, and lost a move

**Found by** a tester of the fixes to escorts, with a mock of S3.

| How it showed | Cause | Fix |
|---|---|---|
| If a large upload took 1.49 to 1.56 s, its shard confirmed no erase in 25 s, and sent it 16 times. | A timer gave it up, and the next heartbeat shipped. By then it had ended, so the next shipment was as heavy. | The heartbeat gives it up and ships in one step. |
| A restore lost a confirmed move of 200 KB whose upload had arrived, after 1.8 s. | The notes that overtook it had the same name, and landed on it. | Their names end in `-light`, and sort after it. Voters then look for the mark. |
| With 16 shards on a link of 100 KB/s and no increments, none of 240 moves of 40 KB was confirmed in time. Store version 7 confirmed all of 936. | Up to 64 KB counted as light, but all shards share the link. | Light is 4 KB, as on a full target. All of 505 were confirmed. |

**Cost.** Beside a slow upload, moves of 4 to 64 KB now go without their [escort](../escorts.md) too.
An overtaken erase may still wait 1 s for increments. With those on, at 300 KB/s and more writes than that, 9 of 403 missed their 3 s. Before it was 172 of 263, and in version 7 none of 915.

**The simulator** counted slow uploads by two lines of the log. After a crash the second never came, and it owed no escort for the rest of that seed. It now goes by the names of the runs.

**Tests.** `TestAnEscortThatArrivesAsItIsOvertakenStopsNoEraseAndIsKept` and `TestErasesOvertakeAModestEscortOnALinkThatManyShardsShare`.
