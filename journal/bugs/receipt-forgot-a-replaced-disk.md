# A receipt said `purged` while a replaced disk had the bytes

**Found by.** A tester who used the product by its docs.

**How it showed.** A node was down, and another machine took its place with `--join --id`. The receipt then said purged, and the former disk had the text.

**Cause.** The ledger knows a holder by its id, so the new store's word counted for the former one.

**Fix.** From store floor 6 such a join marks the member, and no leader takes its word until `lethe node declare-destroyed`. That costs the operator one command.

A founder that starts with `--peers` on an empty directory makes no join, and that fix missed it. So each node now reports a name of its disk, and a change marks the member too. The node gives no word while the map has another name for it. A discard passes the name on, since it leaves no bytes. The first try reported the name only once a second, and missed a founder that was stopped sooner; a node now repeats it until the map has it. A disk that last ran below floor 6 was never listed, and is not noticed.

The first fix also stalled `lethe drill`, whose faults delete directories: its purge waited for a receipt in vain. A tester of the fix found that. The drill now gives the operator's word.

**Test.** `test_a_receipt_does_not_say_purged_while_a_replaced_disk_has_the_bytes`, `test_a_receipt_waits_for_the_former_disk_of_a_founder` and `test_no_receipt_waits_for_a_store_that_was_discarded`.

**A disk from below floor 6** has no name in the map. From version 7 a node says whether its disk began empty under a given id. If that is the member's first name, in a cluster whose store floor has ever been raised, there was a disk before it.
A cluster that has never been raised began with names, so its founders are not asked. Floor 6 has no form for this, so there the name is not listed and the node confirms no purge until the raise.
A disk that an earlier binary has replaced left no trace. See `test_a_receipt_waits_for_a_founders_disk_from_before_floor_6`.
