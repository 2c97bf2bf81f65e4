# An owner's retired name got a false `conflict` after a restore or an upgrade

**How it showed.** Every owner went from `{id}` to `r2:{id}`, `r3:{id}` and `r4:{id}`, all at store floor 4. An erase by `r3:ana` worked, unless the cluster had once run store version 2, or had been restored.
Then it got `conflict`, for good. The simulator found the family, in harsh seed 1000408756. On real processes both ways showed it before the fix, and neither after.

**Cause.** An owner may have been called `r3:ana` before the first re-key. From floor 3 on a migration's check refuses to pass on the name of one who has records, but the history did not say which migrations
had been checked so. Such a cluster therefore trusted none.

**Fix.** A migration that starts at floor 4 is ordered as `Vetted`, and the history and its backups keep that. An owner who lost the name to a vetted migration raises no doubt. The control group sets
the mark, since one shard's fence does not show how the others made their check.

**Cost.** One field in a migration's order, the shard's rules and each rename, from store version 4 on.

**Still open.** [Re-keys from below floor 4](erase-refused-for-no-doubt.md). Trusting those would acknowledge an erase that misses the name's first owner, which is the planted bug `unvetted-rekey-trusted`.

**Tests.** `TestAnOwnersNameThatPassedOnAtFloor4IsInNoDoubtAfterAnUpgrade` and `…AfterARestore`, `TestAnOwnersNameThatPassedOnAtFloor2StaysInDoubtAfterARepeatAtFloor4`,
`TestAMigrationIsNotedAsVettedFromFloor4On`, and the oracle's seventh kind of history, in which the floor rises between re-keys of owners.
