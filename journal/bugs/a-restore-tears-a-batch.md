# A restore keeps a batch's erase and drops its put

**Found by** a tester of the clients.

**How it showed.** Files were renamed, each in one batch, and the cluster was lost within the lag. After a plain restore, 2 to 6 of 12 were under neither name, though they had been backed up before. A repair whose survivor had missed the batch did the same.

**Cause.** An erase is confirmed once its evidence is at the target. The puts of its batch, and those before it, waited for the next increment.

**Fix in store version 7.** Evidence already goes in two objects: the notes, and then a mark, without which nothing is confirmed. The increments now go between the two, if the shipment erases from an owner whose writes the target lacks. A restore takes notes that have no mark only as far as the increments or a watermark go. So a loss at any moment leaves the move whole or undone, and no stored form has changed. Before it fixes its cut, a restore deletes the placeholders of unfinished parcels, so that none can land behind notes that it has left out.

| Way not taken | Why not |
|---|---|
| Send the increment first | A restore by `8f6e57b7` could load a row of an epoch that it knows nothing of, and a later erase would miss it. |
| One object for both | It is a new form, and evidence holds no content, since it outlasts the retention. |
| Only delay the confirmation | Under load some batch is always between its notes and its increment. |
| Have every erase wait | Most erases follow no write of their owner, and one of a whole owner spares none. |

**What failed first.** An erase first waited for up to 2 s, however slow the last parcel had been. At 300 ms a request, that passed the 3 s after which epochs are lowered, and a handle's turns were dropped.

**Cost.** Such an erase waits for a parcel, and so do the shard's next ones. With 30 ms to S3 its median was 0.44 s against 0.17, in one run on busy cores. Other erases took as long as before. A node sends one parcel at a time, which bounds the requests.

**What that left.** If a parcel failed or took over 1 s, or the increments had a gap or were off, the mark went without them. A repair read no increments at all.

**Fix in store version 8.** An erase's note takes its owner's latest records along, in the same object. [The design](../escorts.md) has the reasons, and what is still open. The wait for a parcel remains for floor 7, and for a shipment whose records do not all fit.

**Tests.** `TestARestoreHasAMovedMemoryWheneverTheClusterIsLost` restores the target as it was after each write. `test_a_restore_keeps_a_batch_that_moves_a_memory_whole` runs real processes. `TestARepairKeepsAMovedMemory` and `TestARestoreHasAMovedMemoryThoughIncrementsFail` failed until version 8.
