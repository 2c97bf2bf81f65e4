# Groups kept two voters in one zone while another zone's node was recovering

**Found by** the simulator's check of zones, in seed 3970. A tester of membership had it as a lead.

**How it showed.** A zone's only node had been slow, and had lost its replicas. For 45 s after it was well again, groups kept two of three voters in another zone.

**Cause.** Spreading took no node that ails, which includes one that has yet to take its shards back. Replacing a voter already put the zone first.

**Fix.** Spreading does so too. It still prefers a node that is well, and a laggard is never replaced at the price of a zone, so no replica goes to and fro.

**Test.** `TestGroupsSpreadOntoAZonesOnlyNodeThoughItAils`.
