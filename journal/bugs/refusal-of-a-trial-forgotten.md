# A repeat did not get its first attempt's `stale_epoch`

**How it showed.** In seed 9100782, at store floor 3, a batch got `stale_epoch`, and its repeats under the same key got `not_found`. Under a leader of version 3, a repeat applied.

**Cause.** Below floor 4 only the leader's trial refuses a put that would [revive a derived record](derived-record-revived.md). Nothing was logged, so nothing remembered the refusal.
The Python and TypeScript clients also take that code to settle an earlier attempt that is in doubt.

**Fix.** The leader logs the request with that put's `if_sources_epoch` as its `if_epoch` too. Every version refuses that with `stale_epoch`, and remembers it.

**Not taken.** Another code for the unlogged refusal: callers go by `stale_epoch` to drop the put.

**Cost.** The message is that of `if_epoch`. If the erase is in the same batch, no older condition fits, and the batch [gets `needs_floor`](trial-ends-before-the-copy.md).

**Tests.** `TestARepeatOfARefusedRevivalGetsThatRefusal` and `TestNoStaleEpochComesFromATrialAlone`.
