# A killed node's return filled its peers' nearly full disks

**How it showed.** A tester of the bounds on rewrites sent renewing lists to nearly full disks, killed a node, and started it after 85 s. Within seconds its peers had 24 and 0 MiB free, and one exited.

**Cause.** The snapshot for the returning node kept every segment that the collector emptied. So each round copied live rows and freed nothing, and the next began at once. Only a Scrub waited for that.

**Fix.** On a full node, no pass goes on while a snapshot keeps an emptied segment (`store/packed/passes.go`). In one run afterwards, the peers kept 221 and 196 MiB free.

**Cost.** On a full node, one shard's snapshot also holds up the collecting, clearing and purging of the others' rows.

**Left as it is.** By reading, a purge's compaction of tables does not wait in this way. That matters where most data is in tables, as below store floor 3. It was not tried.

**Test.** `TestOnATightDiskCollectingMakesNoSecondCopyBesideASnapshot` in `internal/store/packed`.
