# Clusters of tests and drills voided each other's witnesses

**How it showed.** The author of another fix found it by reasoning. Tests and drills that run side by side below floor 4 could make each other's nodes rejoin, so the upgrade drill could not show that a rolling restart needs no rejoin.

**Cause.** Since [a witness heeds the others of its id](former-directory-after-a-rollback.md), it matters that all those clusters used `/dev/shm` and the same ids.

**Fix.** Each gets a folder of its own there, which is removed when it closes. `lethe dev` keeps the default folder, which a released binary uses for the same directory.

**Cost.** A test that is killed leaves a small folder behind.

**Tests.** `TestClustersKeepTheirWitnessesApart` in `internal/cli/dev`. The upgrade drill fails if a node does not take its disk for current after a planned stop.
