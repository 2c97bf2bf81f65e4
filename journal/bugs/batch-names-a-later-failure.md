# At floor 5 a refused batch named a later failure

**Found by** a tester of the fixes to guards.

**How it showed.** A guarded batch had a check that failed, and then a put of an erased item. It got that put's `stale_epoch`, where floor 6 gives the check's `not_found`.

**Cause.** At floor 5 only the leader refuses that put, and it looked at nothing but the guard.

**Fix.** The leader logs the batch with a condition in that put which must fail. Every store version then finds the first failure itself.
A trial on the leader came first, but [its refusals were forgotten](trials-refusal-was-forgotten.md).

**Test.** `TestABatchWithAnErasedItemNamesItsFirstFailure`.
