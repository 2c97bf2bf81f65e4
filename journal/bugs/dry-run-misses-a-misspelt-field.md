# A dry run says nothing of a misspelt field

**Found by** a tester who followed the manual as a new user would. It is open.

**How it shows.** `lethe migrate start --dry-run --field txet=content` reports the rows to move and no collision, just as it does for `text`.

**Cause.** A value may lack a renamed field, and the shards do not count those that have it.

**What a fix needs.** A count for each field in the shards' stored progress and in their reports, and so a new store floor.

**Test.** `TestADryRunNamesAFieldThatNoMemoryHas` in `cmd/lethe`.
