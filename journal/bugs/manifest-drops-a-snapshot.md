# One flipped bit in a manifest dropped an installed snapshot

**How it showed.** A tester of the storage core had a node install a snapshot, stopped it, and flipped one bit of Pebble's manifest. It started without a warning,
took its shard back, and gave `not_found` for all 30 memories that were asked for. After one put there, the sound replicas showed 1 of that owner's 40.

**Cause.** Pebble takes a damaged record for the manifest's end. The mark is then an old one, and the commit log is replayed from there. But a snapshot's keys are
ingested, and pass the log by. The replay had the deletes of the old state and the end of the install, and none of the new state. The leader founded the shard anew.

**Fix.** `Store.Ingest` puts a count of ingests among its tables, which one record of the manifest lists together. Once they are durable it commits that count through
the log. A start that finds the tables' count below the log's calls the store corrupt. The log's count is never ahead after a crash, and a binary that knows neither key
changes neither.

**Not chosen.** Refusing to found a shard whose log begins at a snapshot. A snapshot of a shard that has yet to be founded is legal, and that rule does nothing for the control group.

**Earlier binaries** do not count their installs, and without the count a damaged last record looks like one that a power loss has torn. So from version 7 a start reads the manifest before Pebble replaces it,
and a node below store floor 6 refuses a store with any bad record. A node that never had a peer has installed nothing, and is spared: it could not rebuild. The finding waits in a file until the node has judged it.
After that start the uncounted tables are in the first record of a new manifest, which no power loss tears, so a bad first record is always refused.
A manifest that was cut exactly between two records has no bad one, and still passes below floor 6.

**Cost.** One more table, of one key, for each snapshot.

**Tests.** `TestADamagedManifestDropsNoIngestUnnoticed`, `TestAPowerLossAtAnyStepOfAnIngestIsNoDamage`, `TestADamagedManifestDropsNoIngestOfTheReleaseUnnoticed`, `test_a_store_from_before_floor_6_with_a_bad_manifest_is_refused`.
