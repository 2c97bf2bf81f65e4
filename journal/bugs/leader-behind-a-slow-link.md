# A leader behind a slow incoming link kept its shards

**Found by** a tester who held a record of requests against the promises. Up to 20% of puts failed, and none if the node was cut off.

**Cause.** A hand-over needs the successor's acknowledgements, which queued behind the clients' requests. The leader's own heartbeats left freely, so nobody held an election.

**Fix.** A sick leader that has heard late for a second stops asking for promises, if the others are well and a majority. Trips of 500 ms make a node sick after 1 s.

The first attempt stood back for 3 s by the clock, and left the sickness at 3 s. Old answers then arrived, and the deposed leader held calls again: the slowest put took 8 s, and one of four runs failed 41.
It now resumes only on an answer to a heartbeat that it sent after those 3 s. Five runs failed no put, and the slowest took 3.9 s.

**Tests.** `TestALeaderThatHearsLateStandsBackOnlyForAWellMajority`, `test_a_leader_behind_a_slow_link_fails_no_put`
