# Erases and renewals of missing records filled full disks

**Found by.** A tester of crashes and full disks, one who followed the others' leads, and one of the listed issues.

**How it showed.** Puts were refused, but batches of erases of missing keys went on, and stopped the nodes within a minute. Renewing gets of a missing key stopped a small node too.

**Cause.** Only puts were refused. An erase stores evidence for good, and a renewing read stores its id, whether or not they find anything.

**Fix.** Once a needed node has used a quarter of what it keeps back, the leader looks for each erase's record, and refuses a request with one that finds none, or with checks alone.
Renewals of nothing have an account of their own, and then only trickle. See [the decision](../disk-floor.md).

**Cost.** On such disks, an erase of a source that has itself gone is refused, though records may derive from it. An erase of those records or of their owner passes.

**Tests.** `TestDisksAtTheirEndTakeOnlyErasesThatFindRecords` and `TestRenewalsOfNothingOnlyTrickleOnDisksAtTheirEnd`.
