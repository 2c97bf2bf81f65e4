# After a repair, the retry of a renewing read undoes a kept deadline

**Found by** a tester of the operator's tools, from reading. A reviewer of the tests reproduced it in the node tests' cluster, and not on real processes.

**How it showed.** The survivor missed a renewing read under an idempotency key, and then a touch that left the memory a minute. The repair kept that deadline. The read's retry passed, and moved it by the 16 s since the touch.

**Cause.** The repair has lost the read's key, so the retry looks new. The leader [refuses such puts and touches](a-retried-touch-undid-a-kept-deadline.md) when it screens a write, but no renewal is screened.

**Open.** No fix was tried. The leader could hold a renewal's records against the same evidence, for as long as a read's key is remembered. New reads of those names would then fail too, and `not_repeatable` is not the code for that, since clients answer it by reading again.

**Test.** `TestTheRetryOfALostRenewalUndoesNoShortenedDeadline`, which is expected to fail.
