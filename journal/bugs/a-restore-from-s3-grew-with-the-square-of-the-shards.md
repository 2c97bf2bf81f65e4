# A restore from S3 grew with the square of the shards

**How it showed.** A tester of backups read it in the code. Against a stand-in with the bundles of 1,000 shards, one listing of the increments took 1,001 requests.
A restore makes two for each shard, which comes to two million.

**Cause.** Some stores list a folder after its last object has gone, so a listing looked into each folder.

**Fix.** It does not among the increments, where an empty folder misleads nobody. That listing takes one request for each 1,000 names.

**What remains.** Each shard still reads every parcel that has yet to be bundled.

**Test.** `TestTheIncrementsOfAThousandShardsTakeOneListing`.
