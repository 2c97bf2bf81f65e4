# Commands acted on another cluster than the one that was named

**How it showed.** A tester of the clients and connectors made a key in the wrong cluster despite `--cluster`, drained a node there with `--cluster ""`, and barred one while `LETHE_PEERS` and `LETHE_ENDPOINT` named two clusters.

**Cause.** `key create` read `--cluster` only beside `--nodes`. The parser ranked only a typed flag against a variable, and refused only an empty `--nodes`.

**Fix.** One rule ranks all flags that name a cluster by their source, and refuses empty ones. A tie in the environment must prove to be one cluster, or is refused. So `declare-lost` takes one more flag while that gateway is down.

**Test.** Those in `cmd/lethe/whichcluster_test.go`.
