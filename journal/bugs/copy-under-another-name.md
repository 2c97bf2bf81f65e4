# A run put an erased derived item back under its other name

**How it showed.** A tester of the clients found it on real processes. A run read a derived item by its old name during a re-key. The item went with its erased source, and the run saved its copy under the new name.

**Cause.** The SDKs find what a put is a copy of by its name, so this put had no `if_sources_epoch`. They know nothing of re-keys.

**Fix.** The shard does. A run's puts already name all that it has read, in `based_on`. A put that keeps sources takes the epoch of a basis that is the same record under another name.
At floor 3 the leader writes that condition into the entry.

**What failed.** A tester of this fix found two things. The SDKs kept a deleted item in `based_on`, so a run that deleted an item and put it afresh under its other name was refused, and the item was lost.
A deleted item now stands only for its namespace. And of more than 1,024 items a run names only some; it then sends the condition itself, if any of them was derived.

**Not taken.** The condition on every put of a run. New items would be refused after any erase that took a derived memory.

**Cost.** At floor 3, once anything has been re-keyed, a run's puts are tried before they are logged. This was not timed.

**Limit.** Floor 2 has no `based_on`.

**Tests.** `TestACopyUnderAnotherNameOfItsBasisIsHeldToItsSources`, the tests of `test_runs.py` that end in `under_its_other_name`, and "a run knows an item under both names…".
