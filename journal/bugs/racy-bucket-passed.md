# A bucket that lets racing writes through passed its check

**Found by.** A reviewer of the documented limits.

**How it showed.** The docs named SeaweedFS 4.16 as such a store. Claims and deletions of backups rest on conditional writes.

**Cause.** The check sent one write at a time.

**Fix.** It also runs 16 races of 8 writes, once in the life of a process, and refuses a store with two winners. No number of races proves a store sound. It was run against a mock, not against SeaweedFS 4.16.

**Test.** `TestAStoreThatLetsRacingWritesThroughIsRefused`.
