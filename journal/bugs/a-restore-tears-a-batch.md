# A restore keeps a batch's erase and drops its put

**Found by** a tester of the clients.

**How it showed.** Files were renamed, each in one batch, and the cluster was lost within the lag. After a plain restore, 2 to 6 of 12 were under neither name, though they had been backed up before. A repair whose survivor had missed the batch did the same.

**Cause.** An erase is confirmed once its evidence is at the target. The puts of its batch, and those before it, wait for the next increment.

**Open.** The lead was to send a shard's pending changes before its evidence. It was read through and not built, since it is no small change:

- An increment leaves only once the target has the evidence up to its end, so that no restore has a write without an earlier erase. To make evidence wait for the increment closes a circle. The two would have to become one object, which is a new stored form.
- A new leader may lack the earlier changes, and must then write a patch. Erases would wait for a copy of the whole shard.
- On a full target increments stop, while erases must go on.

A note cannot carry the puts either, since evidence holds no content. What is left is to let increments run ahead of the evidence, have a restore take them only as far as both go, and hold back just the batches that both put and erase.

**Test.** `test_a_restore_keeps_a_batch_that_moves_a_memory_whole` is expected to fail.
