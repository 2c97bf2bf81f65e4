# A move stalled after its snapshot for as long as its shard was busy

**How it showed.** Under faults, one move stood still for 75 s after its snapshot. That run was not reproduced. Reading found this cause, which may or may not be that run's.
With 3,200 entries a second and syncs of 50 ms, a newcomer that kept up never became a voter. Repeats of writes in doubt count as entries.

**Cause.** A newcomer had to be within 256 entries of the log's end at a tick. But its appends wait for the next heartbeat and then for its sync, so it always lacks 100 ms of entries and more.
A handover had the same test.

**Fix.** It must be within 256 entries of what the leader had applied two ticks ago. A newcomer that applies slowly is still kept out, since it does not offer to lead.

**Cost.** A successor may have more to fetch during a handover, while writes wait.

**Test.** `node.TestAMoveEndsWhileItsShardIsBusy`.
