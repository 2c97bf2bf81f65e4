# A repair took back a purged receipt

**Found by** a tester of replication and membership.

**How it showed.** A receipt said `purged`. After a repair from a node that had been down, it said `erased`.

**Cause.** Confirmations of purges left no note at the target.

**Fix.** From store floor 8 each leaves the whole ledger as a note, and a receipt says `purged` only once the target has that. A repair enters those that it has missed. To replay only the claims would overlook a holder that had joined meanwhile.
It stops at a ledger that has the survivor beyond its own sweeps, since an old disk does have those bytes again.

**Cost.** A shipment for each confirmation, and no further receipt says `purged` while the target is away.

**Tests.** `TestARepairTakesBackNoPurge`, `TestAReceiptSaysPurgedOnlyOnceTheTargetKnows`, `TestARepairFromAnOldDiskTakesOverNoPurgeOfItsNode`, `test_a_repair_takes_back_no_purged_receipt`, and the simulator.
