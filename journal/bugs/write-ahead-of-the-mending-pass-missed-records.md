# A write ahead of the pass that mends threads missed the older records

**How it showed.** A tester of the core raised the store floor to 6 on a shard with 2,000,000 rows, and put a record into a thread 5 s before its deadline. The put succeeded, and the older record expired.

**Cause.** The put went to the thread's own lifetime, while the older rows kept the release's until the pass reached them.
[Moving the parts of a thread](raise-cut-threads-from-their-older-records.md) with each write covers a lifetime that is no other thread's. A model then showed three more ways.

| What missed records | Fix |
|---|---|
| A write to a thread with rows in a lifetime that may be another's. It must not move that. | It gets `unavailable`, which is not remembered, until the pass has left the owner or that lifetime is gone. |
| A touch of a record in a part moved only that part | It brings the record into its thread, as a put does. |
| A renewal moved only its record's part | It also moves those with the same deadline. |

**Cost.** That wait, also after a restore. Holding up all writes to threads would be plainer, but would stop sound ones too.
With 1,000,000 rows in one shard, merged threads waited up to 3.6 s after the raise, and 2.4 s after a restore. Others took at most 0.1 s (one run).

[Two holes](write-ahead-of-the-mending-pass-ended-another-thread.md) were left.

**Tests.** `shard.TestOnlyWritesThatCouldMissRecordsWaitForTheRaisesPass`, and the model `TestNoOrderOfWritesAndTheRaisesPassRevivesOrLosesARecord`.
