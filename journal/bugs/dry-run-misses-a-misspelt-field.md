# A dry run said nothing of a misspelt field

**Found by** a tester who followed the manual as a new user would.

**How it showed.** `lethe migrate start --dry-run --field txet=content` reported the rows to move and no collision, just as it does for `text`.

**Cause.** A value may lack a renamed field, and the shards do not count those that have it.

**Fix.** After the count, the command reads memories that would move until it has seen each field, in at most 1,000 calls. It names the fields that it has not seen, and the size of its sample. It is no refusal, since a field may be rare.

**What is left for a later store version.** An exact count, which callers over HTTP would get too, needs a number for each field in the shards' stored progress and in their reports.

**Test.** `TestADryRunNamesAFieldThatNoMemoryHas` in `cmd/lethe`. `test_a_dry_run_over_http_names_a_field_that_no_memory_has` is expected to fail.
