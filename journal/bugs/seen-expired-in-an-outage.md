# A restore brings back a record that was seen expired while the target was away

**How it shows.** With the target unreachable, a touch shortens a record's life and gets `outcome_unknown`. The deadline passes, and a get finds nothing.
The cluster is lost before the target is back. The restore has the record, with its old deadline. A policy that has not become `active` does the same.

**Cause.** The target holds the same bytes as if the touch had never come, so no restore can tell the two histories apart. Only the read could differ.

**Why it is open.** That read may not show the record, which has expired by the log, and so could only refuse. But reads are promised never to wait for
the target. One touch would then refuse its owner's lists for the whole outage, and one policy those of every owner. Applying the touch only
after its evidence is shipped would end the other promise, that it takes effect at once. No fix keeps both, and none was built.

A touch's `not_found` could be made to wait. It tells no more than the get, so that would close nothing.

**Test.** `TestWhatWasSeenExpiredInAnOutageOfTheTargetIsNotRestored` in `internal/node` is expected to fail.
