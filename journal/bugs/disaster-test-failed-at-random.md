# The test of a disaster failed now and then, in two places

**Found by** CI, and by running `TestDisasterWithADirectory` several hundred times.

**A put waited for the target,** in 2 of 40 runs. The test erased an owner, cut the target off, and expected a put of that owner to pass.
Leaders are spread 3 s after a cluster starts, which fell just after the erase. A leader logs what it has shipped at its next tick, so the new one could not know,
and [held the put](../../docs/operate/backup.md) until the target was back. That is safe, and a crash does the same.
Logging the shipment before the erase's answer has since ended it, at one more commit before each such answer.
The test now puts to an owner that it has not erased. `TestADeadlineWaitsForNoEvidenceThatHasArrived` holds the old case without the race.
A second reader found that this dropped the case that had failed. `TestADeadlineWaitsForNoEvidenceThatTheLastLeaderHasJustSent` now holds it.

**Lists were not told of the restore,** once. Just after the restoring node's restart, all 20 lists ended within 0.6 s, and the test threw their words away.
250 more runs, 420 more restarts with the command, and 72 with a request every 3 ms did not repeat it, and the lease, the keys and the shard's replay were suspected in vain.
The test damaged the first file of the first shard. Owners are placed by a random hash, so once in about 300 runs that shard has none of the 20, and the file is its index.
A restore is refused for that, and the empty cluster rightly serves. Damaging the index on purpose gave the same failure. The test now looks for a chunk, and prints the answers.
