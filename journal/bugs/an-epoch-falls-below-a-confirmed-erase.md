# A reply shows an epoch below that of a confirmed erase

**Found by** the promise check, with S3.

**How it showed.** An erase was confirmed with epoch 4 during a drain. Then the bucket refused all nodes for their clocks, and a put of that owner showed epoch 3.

**Cause.** A leader whose term ends during a shipment still confirms its erases, though it cannot log that the target has them. The next leader took them for unconfirmed, could not send them again, and lowered the epoch.

**Fix.** That leader now tells the other voters, in the letter by which replicas tell outsiders how far a journal has been shipped. A node of `8f6e57b7` only looks at the target on it. It costs two letters in such a handover.

**Second fix.** The letter is lost if the leader is cut off. So an erase is now confirmed only once the log says that it was shipped. A former leader waits up to a second to see the next one log that, and otherwise answers `outcome_unknown`, which a session repeats.
A handover thus costs a batch that erases its reads nothing, unless its node is cut off or leaves the shard just then.

**Tests.** `TestTheNextLeaderShowsTheEpochOfAConfirmedErase` and `TestTheNextLeaderShowsTheEpochOfAConfirmedEraseThoughMailIsLost`.
