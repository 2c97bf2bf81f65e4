# Long lists of former owners let one batch hold every node's loop

**Showed.** A tester of leaders imported two edited lines with 999 `former_owners` each, and sent a batch of 750 puts that were derived from both.
It took 4.1 to 5.6 s, other owners' puts waited as long, and other shards changed leaders. No release had the bug.

**Cause.** A put inherited its sources' former owners. It decoded and sorted them for each source, and the meter counted only the rows' bytes.

**Fix.** No row has former owners, and a put does nothing about them. They are [kept for the owner](former-owners-lost-in-a-third-cluster.md), and an import merges and writes them at most once for each request.
Metering the merges would have stopped the stall, but left that fix's gaps.

**Cost.** See that file. The tester's batch now took 0.1 s, three times of three, with no election.

**Test.** `shard.TestFormerOwnersAddNoWorkToADerivedPut`.
