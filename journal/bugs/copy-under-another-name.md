# A run put an erased derived item back under its other name

**How it showed.** A tester of the clients found it on real processes. A run read a derived item by its old name during a re-key. The item went with its erased source, and the run saved its copy under the new name.

**Cause.** The SDKs find what a put is a copy of by its name, so this put had no `if_sources_epoch`. They know nothing of re-keys.

**Fix.** The shard does. A run's puts already name all that it has read, in `based_on`. A put that keeps sources takes the epoch of a basis that is the same record under another name.
At floor 3 the leader writes that condition into the entry.

**Not taken.** The condition on every put of a run. New items would be refused after any erase that took a derived memory.

**Cost.** At floor 3, once anything has been re-keyed, a run's puts are tried before they are logged. This was not timed.

**Limit.** Floor 2 has no `based_on`. Of more than 1,024 items a run names only one for each namespace.

**Test.** `TestACopyUnderAnotherNameOfItsBasisIsHeldToItsSources`.
