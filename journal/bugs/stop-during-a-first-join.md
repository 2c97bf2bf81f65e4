# SIGTERM to a node that waited for its first join exited with 130

**How it showed.** The promise check, seed 1009, and then a tester of the core with a node whose seeds were down. A supervisor takes 130 for a failure.

**Cause.** The wait returned the context's error, which the command line reports as an interruption.

**Fix.** The node takes it for a planned stop, and exits with 0. Its ticket is saved before it asks, so the next start goes on with the same join. This costs nothing.

**Test.** `TestANodeThatWaitsForItsFirstJoinStopsAsPlanned` in `cmd/lethe`.
