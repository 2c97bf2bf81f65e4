# A repair or a restore gives an epoch out twice

**Found by** a tester of replication.

**How it showed.** The backup target was away, so an erase applied and was not confirmed. A job read at its epoch, 1. The shard was then repaired, or the cluster restored, back to epoch 0.
The user was cleared, at epoch 1 again, and the job saved the erased text past `if_epoch`, `if_owner_epoch` and a handle.

**Cause.** Replies showed an epoch before its evidence was at the target, and both recoveries go on from the last epoch that is there.

**Fix.** No reply shows such an epoch (`node/evidence/epochs.go`). Every reply of a shard passes one check, which reads only the shown state unless the shard owes notes.
A reply whose owner has an unshipped erase waits for the shipment. After 3 s of outage it shows the owner's last shipped epoch instead, which can only make a guard refuse. [A result that can be repeated is withheld](a-repeat-shows-another-epoch.md).

**What failed first.** Epochs cannot jump as revisions do: a rollback refuses a missing one. The first version lowered the epoch after 375 ms, or at the first failed shipment.
But the checker orders calls by their epochs, and a stalled disk or a child that overtakes its parent would have misled it in a drill. In the simulator, whose target has real outages, the nodes tell the checker the exact epochs aside.

**Cost.** A call beside an erase of its owner waits for that erase's shipment, and a read may then have to be repeated. In an outage that wait is up to 3 s, and from then on the owner's guarded puts fail until the target is back.
Past 65,536 unconfirmed erases in a shard, or if it splits and moves in the outage, all its owners show epoch 0.

**Tests.** `TestAGuardSeesTheFirstEraseAfterARepair`, `TestNoReplyShowsAnEpochThatTheTargetLacks`, `TestAReadBesideAnEraseWaitsForItsEpoch`.
