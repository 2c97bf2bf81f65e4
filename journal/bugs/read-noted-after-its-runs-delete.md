# A run that deleted a derived item could not put it afresh, if a read travelled with the delete

**How it showed.** A tester of the clients found it on real processes, in both SDKs. One batch read a derived item and deleted it, as two parallel nodes do in TypeScript. The run's put then raised `StaleEpochError`, so the item was lost. The released SDKs saved it.

**Cause.** A batch's reads come before its writes, but the guard noted them afterwards. So it held the deleted item again.

**Fix.** The run keeps the epoch of its last delete of each item, and drops any read from before that, whenever it is noted. That includes a delete that is answered before the run's first read of the owner.

**Not taken.** Noting a batch's reads first. Another node's read can be answered late too.

**Cost.** A run remembers the name of each item that it deletes.

**Tests.** `test_a_read_beside_its_delete_does_not_keep_an_item_from_starting_afresh`, `test_an_item_that_is_read_after_the_runs_delete_is_held_again`, and their twins in `runs.test.js`.
