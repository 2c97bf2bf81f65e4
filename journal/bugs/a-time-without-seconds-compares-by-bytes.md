# A time without seconds is compared by its bytes

**Found by** a tester of re-keys and erases.

**How it showed.** `2027-01-05T14:00+02:00` was not before `2027-01-05T13:00:00Z`, though `$date` takes it for a time.

**Cause.** A plain comparison knew only times with seconds.

**Fix.** A time with a zone needs no seconds. That holds from a shard's fence of store version 8, since leaders of two binaries must answer alike.

**Tests.** `test_a_time_without_seconds_compares_as_an_instant`, `TestATimeWithAZoneNeedsNoSeconds` and `TestAFilterChangesItsMeaningOnlyAtTheFence`.
