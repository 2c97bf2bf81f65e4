# A receipt counted too few derived memories

**How it showed.** A tester of the others' leads erased the source of 30,000 memories of a thread, which ended and began anew before the sweep. The receipt said 64.

**Cause.** A lifetime that begins anew overwrites the old one, whose rows then seem to have expired as they were written, and so before the erase.

**Fix.** From store floor 6 the owner's erase state keeps such a lifetime for as long as cascades wait, and the count goes by it.

**Tests.** `shard.TestAReceiptCountsTheDerivedRecordsOfAThreadThatBeginsAnew`.
