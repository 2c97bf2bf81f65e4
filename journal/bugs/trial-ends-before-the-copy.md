# At store floor 3, a stale copy passed because its batch's trial ended before it

**How it showed.** In a batch, a put with `if_sources_epoch` followed an operation that failed in the leader's trial and passed in the log.
Erased content came back. Four things made that difference: a write ahead in the log, a policy, a renewal that committed late, and another
owner's entry with a later time.

**Cause.** The trial judged the copy when it came to it, and so not at all if it ended earlier.

**What failed.** Making the trial exact, by waiting for whatever could change it. We added the owner's writes, then policies, and each review found one more.

**Fix.** The copies are judged first, against the state before the batch (`tryCopies`). That depends only on the owner's erases, for which the
trial already waits. What the batch's own erases may do is judged by its shape: erase, put, and a guarded put of the same record gets `conflict`.
The same order closes a sibling, a trial that ended because the owner's erases were still to be indexed.

A review of that found two more. The first stale copy ended the judging, though a line of an import that fails is skipped and the batch goes on.
And a put whose own condition allowed for the batch's erase was not taken for one that saves the record anew. Now every copy is judged.

That refusal was `needs_floor` at first, and our tests spoke to the node. A tester on real processes saw the batch succeed: every gateway takes that code for floor 2,
and sends the batch again without the condition.

**Cost.** Below floor 4, a batch of that shape is refused even if its erase takes nothing. Other batches no longer wait for the owner's puts.

**Tests.** `shard.TestATrialThatEndsEarlyLetsNoStaleCopyThrough`, and the six `TestAStaleCopyIsRefusedBehindA…` in `internal/node`.
