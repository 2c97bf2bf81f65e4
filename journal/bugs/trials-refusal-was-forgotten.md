# At floor 5 a batch that had failed at its check applied when it was repeated

**Found by** a tester of the fixes for [a batch's first failure](batch-names-a-later-failure.md) and for [forgotten refusals](leaders-refusal-was-forgotten.md).

**How it showed.** A guarded batch with a put of an erased item got an earlier operation's `not_found` or `revision_mismatch`. Its repeat under the same key, without the guard, brought the item back.
And after a re-key of the root namespace, such a put got `name_retired` in place of `stale_epoch`.

**Cause.** The leader found the earlier failure by a trial, and had no impossible put for its code. The one for `stale_epoch` had an empty name, which that re-key had retired.

**Fix.** The trial is gone. The leader logs the request itself, with a condition in the refused put that must fail. An import keeps the impossible put, since a line may be skipped before its condition counts.

**Cost.** Such a request takes its full size in the log, as it does at floor 6.

**Test.** `TestABatchThatFailsBeforeItsErasedItemStaysRefused`.
