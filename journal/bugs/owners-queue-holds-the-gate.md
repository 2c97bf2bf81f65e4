# One owner's queue kept other owners' writes out

**Found by** a developer, on starved nodes. A leader logged 40 writes a second, after 1.4 s at its gate.

**Cause.** After a re-key, an owner's writes wait while each of its erases is proved. They kept their room at the gate, and an erase whose caller had given up still took its turn.

**Fix.** Such a write gives its room back, and a late erase is refused.

**Tests.** `TestAnOwnersQueueHoldsNoRoomAtTheGate`, `TestALateEraseHoldsUpNoWrite`
