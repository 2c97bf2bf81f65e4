# Writes waited longer than the lag

**How it showed.** A tester of backups lowered `--lag` from 60 s to 2 s, and a later put waited for a minute. A tester who recorded requests restarted nodes one at a time with a lag of 6 s, and a put took 11.7 s to reach the target.

**Cause.** A node worked out the time of its next parcel as it sent the last, from the lag of that moment. It never looked at the age of the changes, and sent nothing as it stopped.

**Fix.** The present lag counts, and a leader's oldest change makes a parcel due by its age. A replica that has stopped leading at once sends what it had as the leader, since a successor that has come by a move lacks that. A planned stop waits for that parcel.

**What was left alone.** Followers do not go by age. While no witness answers, each of a node's hundreds would come of age at its own time, and cost a parcel.

**Cost.** A change of leader costs one more parcel. A planned stop waits up to 2 s for a target that does not answer.

**Tests.** In `internal/node/lag_test.go`: `TestAShorterLagHoldsAtOnce`, `TestAWriteReachesTheTargetWithinTheLagThoughItsLeaderDies`, `TestAPlannedStopSendsTheLastParcel` and `TestALeaderThatStopsSendsItsLastParcelItself`.
