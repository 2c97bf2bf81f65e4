# What the control group's states mean

**Problem.** The control group orders a step at one instant, but shards log it one by one. Callers poll by repeating
their call, so each answer must be one that they can act on.

- **A state names only what holds in every shard.** `moving` could be shown as soon as Move is ordered. But a shard
  that has not logged it knows no new names, so a caller who trusted `moving` could erase by a new name and miss the
  rows. `refused` waits likewise until every shard has dropped the migration, so the next `start` is never a conflict.
  The refusal itself is shown at the first collision.
- **A refused rollback stays refused for 5 s of lease time after a caller is first told.** If the next call tried
  again, a poller would audit for ever and never see the gap. Telling it once fails when the reply is lost, and a fixed
  time after the gap fails for a slow poller. A separate "retry" verb is not in the API.
- **Reports are merged field by field.** A leader holds fences back until the reply horizon has passed, so the log
  index alone does not order what two leaders said.
- **A drain is counted, not scanned.** After the close no old lease can be granted, so the drain is over when as many
  have ended as were live. Leases wait in buckets by last tick. With 10,000 live leases a tick writes one key.
- **A policy on the root namespace is refused.** In JSON it looks like a forgotten field, and would expire every record.
