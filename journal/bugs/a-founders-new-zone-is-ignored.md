# A founder's new zone is ignored

**Found by** a tester of the core.

**How it showed.** A founder named another zone in `--peers`. The map kept the old one, and the loss of the new one stopped a third of the owners.

**Cause.** Only the genesis read a founder's zone. A node's report had its address alone.

**Fix.** A founder reports the zone in its own `--peers`, and from store floor 8 the map takes it, as it takes an address. Below that floor it waits for the raise, or for a start with `--join`, `--id` and `--zone`.
To refuse the start was rejected: a node whose `--peers` has long differed would stop in an upgrade.

**Tests.** `test_a_founders_new_zone_is_taken_or_refused` and `TestAFoundersNewZoneIsTakenFromItsFloorOn`.
