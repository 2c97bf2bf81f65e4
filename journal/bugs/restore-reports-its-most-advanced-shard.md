# A restore lacked puts from before the time that it reported

**How it showed.** A tester of backups took the target from two nodes of three, and erased one key. A restore lacked 488 of 2,740 puts from up to 33 s before its "last write", and named no gap. With `--lag 10s` it took no fault at all.
A tester of the listed bugs got the same silence from a target that had lost one node's last parcels.

**Cause.** The target recorded only what went wrong: gaps and lapses. An idle range looked like a stalled one, so the plan reported the highest reach of any range.

**Fix.** Every 2 s a node writes a watermark for each shard that it leads under a lease: "the changes up to L hold every write that was confirmed before T". With unsent changes, T is the time of the first.
A range is whole up to the latest T whose L the restore has reached, or else up to its last change. The restore reports the lowest of those, and names each range whose L is missing, or that is over 10 s behind.
Where a shard finds damage only as it loads, the time falls back to that of the backup, since a shard reports only a text.

**What was weighed.**

- "At T my last change was L" would be unreached at every loss under load. A quiet range with one unsent put would then fall back by hours.
- A former leader keeps its watermark in its object, since its successor may never write one.
- The lapses stay in the report. They prove nothing, but they name the cause.
- With `--until`, an idle range's next increment may lie with a much later backup. The proof looks there, and the plan's reach stays as older binaries expect it.

**What failed first.** The simulator found both. With `--quorum-reads` no leader has a lease, so it now speaks for a second ago, which its heartbeats confirm.
But just after a start that moment lay before the process, for which any replica seemed to serve (seed 979). So it must be a ready leader too.

**Cost.** One write and one read every 2 s for each node, or $7 a month at S3's prices. The first release of store version 7 writes no watermarks, so for its idle shards a restore claims only their last change.

**Tests.** `internal/node/restore_time_test.go`. The simulator and the drill now hold every restore to the time that it reports.
