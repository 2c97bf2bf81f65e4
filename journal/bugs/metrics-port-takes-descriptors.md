# Idle connections to the metrics port stopped a node

**How it showed.** With as many idle connections to `--metrics-listen` as it could have files, a node stopped with "too many open files".

**Cause.** That listener took any number of connections.

**Fix.** It keeps the newest 64, which fit in the descriptors that a node holds back for its own use.

**Cost.** A flood can cut off a scrape that is under way.

**Not chosen.** A listener that stops accepting when it is full would let idle connections fail the liveness probe, and so have the node killed.

**Test.** `TestIdleConnectionsToTheMetricsPortStopNoNode` in `internal/verify/faults`.
