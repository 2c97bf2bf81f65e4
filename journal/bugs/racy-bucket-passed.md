# A bucket that lets racing writes through passed its check

**Found by.** A reviewer of the documented limits.

**How it showed.** The docs named SeaweedFS 4.16 as such a store. Claims and deletions of backups rest on conditional writes.

**Cause.** The check sent one write at a time.

**Open.** A check with 16 races of 8 writes of 64 KiB passed against a mock, and was taken out again. On a sound SeaweedFS 4.18 its first race had not ended after 15 s, even with two writers, and `lethe backup` never returned.
That was not traced. The tests' own races, with small objects, do end there.

**Test.** `TestAStoreThatLetsRacingWritesThroughIsRefused`.
