# A run saved the text of an erased source, if the derived item had changed

**Found by** a tester of the guard's fixes. A run read a derived item, the user erased its source, and the run saved a summary, in both languages. It took a rewrite that dropped the source, or the run's own delete of the item.

**Cause.** The run asked only about items that had gone, and let its own delete excuse all that happened to an item.

**Fix.** For each read whose revision has gone, the run asks whether another has erased one of the ancestors that it saw. A search shows none, so the run gets a derived hit before it deletes it.
For a hit that was rewritten, only the shard knows whether a source was dropped. It tells that to a guarded put whose `if_revision` cannot match.
An item that was read by a get and has expired no longer stops a put after an unrelated erase.

**Two more faults in that code.**

- It knew the refusal of `if_epoch` by its words. A new code or field would change a stored form, so it now compares the owner's epoch with the one that the put named.
- Its list of revisions asked for the longest validity, so the owner's next erase took 750 ms in place of 50. So did each hit in the node cache. Only a put that has lost two rounds to erasers now asks for that.

**Cost.** After another's erase, one request for each ancestor of a changed item, or one for a rewritten hit. One request before the delete of derived hits.
Beside 100 erases a second of an owner with 20,000 records, 12 puts took 14 to 93 ms, and 13 to 67 before.

**Tests:** `test_forget_that.py` and `forget-that.test.js`.
