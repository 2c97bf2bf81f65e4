# A time without seconds is compared by its bytes

**Found by** a tester of re-keys and erases.

**How it shows.** `2027-01-05T14:00+02:00` was not before `2027-01-05T13:00:00Z`, though `$date` takes it for a time.

**Cause.** A plain comparison knows only times with seconds.

**Open.** Leaders of two binaries would answer differently, so it waits for a new store version.

**Test.** `test_a_time_without_seconds_compares_as_an_instant` is expected to fail.
