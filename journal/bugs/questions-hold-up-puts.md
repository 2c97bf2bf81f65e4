# Questions to the control group held up puts

**How it showed.** With 2,000 leases and a raise under way, a flood of calls for the floor or the status held up other keys' puts for seconds.

**Cause.** For each call the node's loop sorted, copied and encoded all leases.

**Fix.** The leader builds and encodes each of these answers once, and gives it to all who ask until it next applies an entry, or 100 ms have passed.
Each call is still confirmed, and held to its key. A node takes at most 64 calls for the status from one key at once.

**What failed.** Sharing alone passed the first test. On real nodes, 2,000 calls for the status still held a put up for 2.1 to 2.7 s, since the loop copies
each reply. Moving the callers to a process of their own changed little. With the bound it was 0.6 and 1.0 s, on a busy machine.

The first bound kept 256 counts by a hash of the key, so one key could use up another's. Each key now has its own.

**Cost.** A 65th call gets `overloaded`. What a status has from check-ins, such as whether a node is up, may be 100 ms older. One answer still takes the loop for as long as before.

**Not chosen.** Sharing answers between equal calls would miss those that differ in a field which their verb ignores.

**Tests.** `TestQuestionsToTheControlGroupHoldUpNoPut`, `TestOneKeysCallsForTheStatusAreBounded` and `TestNoKeysCallsForTheStatusDenyAnothers` in `internal/node`.
