# A true receipt was refused once its owner's name had passed to another

**How it showed.** A tester of the operator's tools erased an owner to clear a collision, as the runbook says, and then re-keyed into that name. `lethe receipt --owner` then gave `not_found`, for good.

**Cause.** The receipt's place was compared only with where the name leads today.

**Fix.** It may also be a place where the name led before. That is a read, so it holds at every floor.

**Cost.** The name alone no longer tells the two holders' receipts apart. The time does.

**Test.** `TestAReceiptHoldsOnceItsOwnersNameHasPassedToAnother`.
