# One flipped bit in a manifest dropped an installed snapshot

**How it showed.** A tester of the storage core had a node install a snapshot, stopped it, and flipped one bit of Pebble's manifest. It started without a warning,
took its shard back, and gave `not_found` for all 30 memories that were asked for. After one put there, the sound replicas showed 1 of that owner's 40.

**Cause.** Pebble takes a damaged record for the manifest's end. The mark is then an old one, and the commit log is replayed from there. But a snapshot's keys are
ingested, and pass the log by. The replay had the deletes of the old state and the end of the install, and none of the new state. The leader founded the shard anew.

**Fix.** `Store.Ingest` puts a count of ingests among its tables, which one record of the manifest lists together. Once they are durable it commits that count through
the log. A start that finds the tables' count below the log's calls the store corrupt. The log's count is never ahead after a crash, and a binary that knows neither key
changes neither.

**Not chosen.** Refusing to found a shard whose log begins at a snapshot. A snapshot of a shard that has yet to be founded is legal, and that rule does nothing for the control group.

**Still open.** An earlier binary does not count its installs. Damage that drops one of those still passes, up to the first start after the upgrade, which writes a new manifest.
Without the count, a damaged last record looks like one that a power loss has torn. No fix was tried. `TestADamagedManifestDropsNoIngestOfTheReleaseUnnoticed` is expected to fail.

**Cost.** One more table, of one key, for each snapshot.

**Tests.** `TestADamagedManifestDropsNoIngestUnnoticed`, `TestAPowerLossAtAnyStepOfAnIngestIsNoDamage`.

**Designed for the open part, and not built.** Pebble 2.1 syncs each record of its manifest before it begins the next, so a sound record after a bad one proves damage. That leaves the last record, and
would refuse a store that a replay makes whole. A check by meaning may do better: a start that replays the end of an install that had keys must find that group's state in the tables.
