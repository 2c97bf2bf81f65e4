# One owner's dead rows kept the list of owners unavailable

**Found by** a tester of load and input at the limits, and repeated by the tester of those fixes.

**How it showed.** After the erase of a namespace with 600,000 threads, `/v1/owners/list` got `unavailable` after 10 s. It worked again once the rows were swept.

**Cause.** A page looks for one live row of each owner, newest first, and can end only between owners. To cross those rows took longer than a reply may be relied on. So each reply lapsed, and each new attempt crossed them again.

**Fix.** A shard remembers long runs of dead rows for the reads of their owner. The list of owners now uses and adds to those, so only its first attempt crosses them. The list above took 5 s.

**Not done.** A cursor that ends inside an owner would bound the first attempt too, but is a new sent form.

**Cost.** Each page copies the shard's table of such runs, which has at most 1,024 owners.

**Test.** `TestAListOfOwnersCrossesDeadRowsOnce`, in `internal/store/shard`.
