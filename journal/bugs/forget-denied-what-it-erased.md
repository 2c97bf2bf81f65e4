# `forget_memory` said that there was no memory, and erased one

**Found by** the tester who recorded clients' requests.

**How it showed.** Beside a `save_memory` of the same key, in about 60 of 100 pairs.

**Cause.** The tool looked in one request, erased in another, and reported by the look.

**Fix.** After a miss it looks again, in the erase's own batch, and reports by that. A repeat of that batch cannot see what the first saw, and reports the miss with the receipt.

**Test.** `TestForgetReportsAMemoryThatWasSavedSinceItsLook`.
