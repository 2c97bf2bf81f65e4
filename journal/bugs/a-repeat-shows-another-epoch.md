# A put and its repeat show different epochs

**Found by** a tester who held a record of requests against the promises. It came with the fix that gives no epoch out twice.

**How it shows.** The backup target was away for 3 s, and the owner had an unconfirmed erase. A put showed epoch 1, and its repeat, with the target back, showed 2. A repeat must return the first result. The put applied once.

**Cause.** `LowerEpochs` lowers the reply, and the stored outcome stays exact. The message of `stale_epoch` also names the epoch that has not been shipped.

**Open.** It was found after the last change of code, so no fix has been tried and it has no test yet. The fix stays, since the bug that it ended brought erased text back.
