# A put and its repeat show different epochs

**Found by** a tester who held a record of requests against the promises. It came with the fix that gives no epoch out twice.

**How it shows.** The backup target was away for 3 s, and the owner had an unconfirmed erase. A put showed epoch 1, and its repeat, with the target back, showed 2. A repeat must return the first result. The put applied once.

**Cause.** The reply was lowered on its way out, and the stored outcome stayed exact. The message of `stale_epoch` also named the epoch that had not been shipped.

**Fix.** The result of a write with an idempotency key is shown as it was stored, or not yet. While the target lacks an erase of its owner, the write applies and gets `outcome_unknown`, as that erase did.
Its repeat has the result once the target is back. The stored words of `stale_epoch` are frozen, so the leader takes the owner's epoch out as it answers.

**Tried first.** To withhold the result of every write was simpler, but failed three tests which demand that a plain put goes on in an outage. A write without a key is answered only once, so it is still lowered.

**Not chosen.** The exact epoch in a put's reply would bring back the older bug, since a handle bases its guard on that.

**From store floor 8.** To withhold cost that owner every write from Python and TypeScript for the whole outage. Now the leader puts the owner's first unshipped epoch into the write's entry, and the log keeps it with the outcome. Every attempt's reply is lowered by that.
While shipments fail or are over half a second late, such a write waits for the target before it is logged, and not after. The stored epochs stay exact, since a repeated batch's reads go by them.

**Cost.** A write that was logged before the target seemed to be away is still withheld, as the erase beside it is. On a slow target, a write beside its owner's erase takes one commit longer.

**Tests.** `TestAPutAndItsRepeatShowOneEpochAcrossAnOutageOfTheTarget` at floor 7, `TestKeyedWritesAreServedWhileTheTargetLacksTheirOwnersErase` and `TestARefusalNamesNoEpochThatTheTargetLacks`. The simulator compares the epochs that repeats show.
