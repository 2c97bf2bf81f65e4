# Batches took a gateway far past its memory

**Found by** a review of the documents, which gave it as a limit. Twelve kinds of large batches then went to a gateway of 256 MB, from 64 to 1,000 callers for 3 s. Three passed it.

| Batch | Peak in MB | With the fix |
|---|---|---|
| 20 gets of a megabyte, and a put | 1,196 | 204 |
| 100 lists of 1,000, and a put | 818 | 194 |
| 1,000 gets with embeddings of 4,000 numbers | 282 | 213 and 232 |

With the fix, and on two cores beside ten busy loops, four of the kinds peaked at 187 to 231 MB, in one run each.

**Causes.** A read takes room and runs again if its reply is large. A batch that also writes cannot, so it took none. And a reply's buffer grew by doubling, which allocated 2.3 times its size.

**Fix.** Such a batch takes room for its worst case while there is plenty. Otherwise its reads run alone first, without their renewals, and it is refused before it has written. A large reply's buffer is made at once.

**Not chosen.** Room for the worst case always would let only a few ordinary batches run at a time.

**Cost.** A second trip, and those reads' rate, where many such batches are under way.

**Mended later.** A memory can grow between those reads and the batch, and the node then sends it whatever its size. A gateway with room for 8 KiB took replies of 100 KB; its peak was not measured.
Now the gateway passes over a reply of more than twice its trial's size, unread, [if no room for it is free](a-batch-loses-a-memory-that-has-grown.md), and repeats the batch with more room under the same idempotency key. That needs no new form on the wire.
The cost is that of any repeat: a read that the batch's own writes have changed fails, and if there is no room the outcome is `outcome_unknown`.
`TestABatchTakesNoReplyWithoutRoomThoughItsMemoryGrows` passes. Its rounds now overlap, since each ends with a wait of 3 s for room.

**Tests.** `TestALargeReplyIsAllocatedOnce`. `TestOnlySmallRepliesNeedNoTurn` had required that such a batch be served without room, and now requires its refusal.
