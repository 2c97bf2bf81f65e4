# Replies that needed no room took a gateway to four times its memory

**How it showed.** A tester of the clients had 2,000 callers list 1,000 small memories each, through a gateway of 256 MB. It reached 1,092 MiB, and nearly all
got `unavailable`. Under a load that it served with ease, a pause of two nodes for 3 s left it at a tenth of its rate or less, for as long as the load lasted.
With such a pause, 2,500 gets of 100 KB reached 504 MiB, and 700 batches of 1,000 gets 733.

**Cause.** Any read could return 128 KiB without taking room, and 4,096 could be under way. Small records grow several times as they are decoded. Past the heap's
limit the collector ran without end, so replies lapsed and were read again. A batch took places by its bytes alone, though its operations grow likewise.

**Fix.** A read takes an allowance, by the records that it may return (`gateway/allowance.go`). If none is spare it still goes on, but may return only 8 KiB at 256 MB.
Only if its reply is larger does it queue, for memory that is kept apart. So a limit of 1,000 costs an owner of ten memories nothing, and reads that wait for a silent
shard keep nobody out. Each operation counts 512 bytes towards a request's places.

**Result.** Three nodes and a gateway of 256 MB on two cores:

| Load | Peak before, MiB | After |
|---|---|---|
| 2,000 callers of lists of 1,000 | 993, 1,092 | 196, 237; 2,000 were served in 10 s, against 323 |
| 1,500 such callers, each every 6 s, and the pause | 679, 731 | 178, 188; no call failed, and the rate was back within 5 s |
| 2,500 gets of 100 KB, and the pause | 437, 504 | 180, 245 |
| 700 batches of 1,000 gets, and the pause | 677, with allowances alone | 187 |

**Cost.** In a crowd, a reply of over 8 KiB (32 KiB by default) is read twice, and may wait 3 s. Fewer large batches are taken at once: that last load had 122 served, against 324.
Calls served in 5 or 6 s, in alternate runs on a shared machine:

| Load | Before | After |
|---|---|---|
| 2,000 callers, a limit of 1,000 on 10 memories; none refused | 27,272, 38,049, 39,689 | 35,530, 38,854, 42,830 |
| 1,000 callers, lists of 20; none refused | 44,574, 37,309, 46,090 | 41,962, 37,872, 41,357 |
| 300 callers, lists of 100 KB; both refused some | 10,264, 6,306, 7,844 | 8,775, 8,604, 6,535 |
| 1,000 callers, turns; both refused some | 4,910, 5,597, 5,433 | 3,839, 4,945, 5,312 |
| 500 callers, turns; none refused | 12,742, 15,710, 11,619 | 12,013, 13,281, 9,771 |
| The same, with both binaries installed alike | 12,211, 6,872, 8,697, 13,342 | 8,945, 10,304, 11,661, 7,474 |

A turn writes, so it takes no allowance. Eight exports at once all ended.

**Not tried.** Taking room by a read's limit, or fewer places for less memory. Both would refuse crowds whose replies are small.

**Tests.** `TestOnlySmallRepliesNeedNoAllowance`, `TestABatchTakesPlacesByItsOperations`.
