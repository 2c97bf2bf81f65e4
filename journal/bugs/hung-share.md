# A hung share held the cluster, even after it was given up

**How it showed.** Calls to a directory blocked, as on a hard NFS mount without its server. `lethe backup status` exited with 0, and after
`lethe backup stop --target-lost` neither erases nor backups went on at a new target.

**Cause.** A directory's calls had no limit, and each of their users does one thing at a time. On S3, one stalled page of a listing could hold a shard's
shipments for 10 minutes.

**Fix.** A call that makes no progress for 30 s fails, and is left behind. While the share hangs, one call at a time probes it, and at most 500 are
left behind. Each request to S3 has the same 30 s.

**Cost.** A goroutine and a timer for each call. A new target may wait up to 30 s for the old one's last call.

**Not taken.** A limit on the whole call would fail the read of a long journal on a healthy share. A small bound on abandoned calls would be reached
within a minute, and then bar a new share at the same path.

**Tests.** `internal/io/bucket/hang_test.go`.
