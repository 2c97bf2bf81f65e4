# The checker lacked the refusal for keys that have left a namespace

**How it showed.** Seed 800396: `3 of 228 calls outside faults failed`. All three were repeats of one erase of `r1/notes`, which got `conflict`.

**Cause.** A false alarm. One re-key took `agent/notes`, `{id}` to `r1/notes`, `r1:{id}`, and a second took them back. The second retires only the `r1:` keys, so `r1/notes` is live and empty.
Its erase would have succeeded and taken nothing, while the memories that its caller knew there lived on in `agent/notes`. The store refuses that on purpose, and
[the reference](../../docs/reference/names.md#erases-that-are-refused) says so. The checker knew the like refusal after a rollback, and not this one.

**Why only now.** The case needs a committed re-key out of a key prefix, and then an erase of that namespace. One such refusal fits into the 1% of calls that may fail. This one was repeated.

**Wrong guess.** That the repeats were at fault, since they do not name the cause. They rightly get the first attempt's refusal.

**Fix.** The checker excuses the refusal only if a put may have left a record that such a commit took out of the namespace, no erase or deadline had surely ended that record, and no record surely lived in the namespace.

**Tests.** `TestAnEraseIsExcusedItsConflictOnlyIfItsNameIsInDoubt`, `TestKeysThatHaveLeftExcuseNoEraseWhichWouldTakeOthers`.
