# One zone had three of six voters while a seat of the control group moved

**Found by** a tester of replication and membership.

**How it showed.** A voter was drained, its seat went to a node of its own zone, and that zone lost power. The control group never had a majority again.

**Cause.** A newcomer votes before the leaver goes, and the planner counted the zones without the leaver.

**Fix.** Among equally good newcomers the planner takes one from the zone with the fewest voters, counting the leaver. An order replaces one voter,
since a move of two passes through seven voters and drops them in any order. A silent voter no longer yields its seat to its own zone after 3 s.

**Below store floor 8** the group still passes through four voters when it grows or shrinks, or swaps one of three. It has three of six in one zone if only that zone has a spare node.
From that floor on, [joint consensus](a-zone-has-half-of-a-moving-shard.md) ends both.

**Tests.** `TestNoZoneHoldsHalfOfTheControlGroupWhileSeatsMove` and `TestASilentVoterYieldsNoSeatToItsOwnZone`.
