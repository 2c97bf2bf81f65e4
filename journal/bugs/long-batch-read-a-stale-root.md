# A long batch read a stale root, and a batch lost a segment that it was reading

**Who found them.** A tester of replication found the first, and a tester of the disk store the second.

**How they showed.** After a batch of 900 puts with embeddings, an erased memory came back with its first value, confirmed ones went missing, and the
replicas differed. And a node that applied slow entries beside heavy overwrites stopped on a missing segment, and marked its sound store `damaged`.

**Cause.** A batch reads the latest roots, and two parts forgot that. Past 2,048 writes the disk's batch read through an index of Pebble's, which missed
the commits that were still pending. The old root then went into the directory as the current one. Its later scans missed such commits too.
And a batch's pin held only the segments that had begun before it. The simulator's store has no pending commits, and its jobs take no time.

**Fix.** Each read of a batch sees every commit before it: a get searches the batch's own writes by a hash and then goes the usual way, and a scan drains
the pending commits if they may touch its span. A batch's pin holds later segments too. Reading found two more faults:

- Scouts and cancelled jobs read on while later entries or a snapshot changed their shard. Now they find nothing once their job has ended.
- A read ahead could open a segment just before its removal, and keep it open, with its erased bytes, for good.

**What was not done.** A true snapshot for each batch would drain the pending commits for each run, and lose the directories, which only follow the latest state.

**Cost.** Scouts end with their job, so they look less far ahead. A long batch keeps a few more segments. Neither was measured.

**Tests.** `TestLongBatchesOnARealStoreBesideWriteBacks` in `internal/store/packed`, `TestEachScanOfABatchSeesTheCommitsBeforeIt` and
`TestASegmentThatIsRemovedAsItIsOpenedDoesNotStayOpen` in `internal/io/disk`, and `TestNeitherAJobNorItsScoutsReadOnceTheShardHasSettled` in `internal/node/apply`.
