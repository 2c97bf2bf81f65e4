# A founder's new zone is ignored

**Found by** a tester of the core.

**How it shows.** A founder named another zone in `--peers`. The map kept the old one, and the loss of the new one stopped a third of the owners.

**Cause.** Only the genesis reads a founder's zone. A node's report has its address alone.

**Open.** No fix has been tried. The node could refuse to start with a zone that differs from the map's.

**Test.** `test_a_founders_new_zone_is_taken_or_refused` is expected to fail.
