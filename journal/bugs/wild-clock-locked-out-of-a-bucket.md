# With an S3 target, one wild clock stops its shards' erases

**Open.** It has no test yet.

**Found by** a tester of the operator's tools. One node of three ran 20 minutes ahead, and the store refused its requests. No erase of its shards was confirmed, no backup completed, and the status said `go`.

**Cause.** Requests are signed with the machine's clock, and a leader that alone cannot use the target never gives way.

**Tried.** Signing each request anew with the agreed time was written, but no run against a real store ended, so it was left out.
So was a `wait` in the status that went by the words of the shards' reports.
