# At floor 5 a refused batch named a later failure

**Found by** a tester of the fixes to guards.

**How it showed.** A guarded batch had a check that failed, and then a put of an erased item. It got that put's `stale_epoch`, where floor 6 gives the check's `not_found`.

**Cause.** At floor 5 only the leader refuses that put, and it looked at nothing but the guard.

**Fix.** Before it refuses any operation but the first, the leader tries the batch, and gives the failure that this meets. That costs its loop one evaluation of such a batch each time that it judges it.

**Test.** `TestABatchWithAnErasedItemNamesItsFirstFailure`.
