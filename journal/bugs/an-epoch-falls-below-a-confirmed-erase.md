# A reply shows an epoch below that of a confirmed erase

**Found by** the promise check, with S3.

**How it showed.** An erase was confirmed with epoch 4 during a drain. Then the bucket refused all nodes for their clocks, and a put of that owner showed epoch 3.

**Cause.** A leader whose term ends during a shipment still confirms its erases, though it cannot log that the target has them. The next leader took them for unconfirmed, could not send them again, and lowered the epoch.

**Fix.** That leader now tells the other voters, in the letter by which replicas tell outsiders how far a journal has been shipped. A node of `8f6e57b7` only looks at the target on it. It costs two letters in such a handover.

**Still open.** The letter is lost if the leader is cut off. An epoch that is too low only makes a guard refuse. The whole fix is to leave those erases in doubt, which needs no new store version. It was not built, since each handover during a shipment would then cost a batch that erases its reads.

**Tests.** `TestTheNextLeaderShowsTheEpochOfAConfirmedErase`. `TestTheNextLeaderShowsTheEpochOfAConfirmedEraseThoughMailIsLost` is expected to fail.
