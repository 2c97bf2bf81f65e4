# Batches that wait for the target keep large reads out of a gateway

**How it showed.** While the backup target was away, a flood of batches that read megabytes and erase got another owner's large reads `overloaded`.

**Cause,** by reading. Since [such batches take room for their replies](batches-pass-a-gateways-memory.md), each keeps it while its erase waits for the target. Reads need the same room, which is given out in no order.

**Not chosen.** A second room for those batches was written, at the cost of another sixteenth of the memory.
Its test on real processes, with 64 callers, did not end within a minute either with the change or without. So neither its effect nor the gateway's peak is known, and it was left out.

**Fix.** Batches that erase may hold half of the room for large replies, and a quarter of the gate for smaller ones. That takes no more memory.
On real processes, beside 64 such callers, another owner's reads of 1.5 MB were refused 8 times of 12 before, and never in 66 after. The first form still refused half: a batch that waited for a larger part kept its earlier room.
To take a waiting batch's room away would lose what it has read and erased.

**Cost.** Half as many large batches that read and erase run at once.

**Still open.** One batch may always have room for the largest reply, 24 MB, which is most or all that a small gateway has.

**Tests.** `TestBatchesThatEraseLeaveRoomForOthersLargeReads`, `TestBatchesThatWaitForTheirPartHoldNoRoomBesideIt`. `TestTheLargestBatchThatErasesLeavesASmallGatewayRoomForOthers` is expected to fail.
