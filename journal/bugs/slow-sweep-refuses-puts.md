# A slow sweep had a shard refuse all puts for over 30 s

**Since then.** Store version 5 fixed it. [A late sweep takes more of the log](../node-gates.md), and refuses no put: `TestALateSweepRefusesNoPutAndEnds`.

**Found by** the promise check, seed 3006 with TLS, on saturated nodes of 96 MB with `--purge-within 40s`.

**How it showed.** After the faults had healed, a shard refused puts for 46 s and more: it "takes no puts until it has deleted its expired and erased records". No answer was wrong.
In seed 4024 quiet owners were refused so beside a noisy one, whose records lasted 10 s.

**Cause.** [A shard that is behind with its sweep](one-writer-outruns-the-sweeper.md) refuses every put until it is clean, also those that add nothing to sweep. With that flag it begins
about 4 s behind, which a starved node soon is. With the default of 24 hours it begins after 135 minutes.

**An attempt that failed.** A shard hurried for at least 30 s before it refused. The marked test then passed, but only since the refusal began later; nothing ends it sooner.
And under a short `--purge-within` the refusal no longer came in time to guard the purge: `TestAShardThatCannotCatchUpRefusesOnlyNewPuts` failed.

**A lead.** Refuse only the puts that add to the sweep. A leader does not know before it logs a put whether that replaces a row.

**Test.** `TestASlowSweepRefusesLastingPutsOnlyBriefly` showed it.
