# Founders wait without a word

**Found by** a tester of the fix that has [empty founders listen first](empty-founders-found-a-second-cluster.md), before its release.

**How it showed.** Two nodes of three were lost. A new cluster was started at their addresses, with its node 3 elsewhere, while the former node 3 still ran.
It was rightly not founded. But no log said why, and `lethe node status` said that the founders waited for each other.

**Cause.** The warning passed over any sender whose id is in `--peers`, since such a one usually brings the map.

**Fix.** It passes over only one that also has the listed address.

**Test.** `TestFoundersThatWaitForASurvivorWithOneOfTheirIDsSaySo`. On real nodes both founders now name the survivor's address within 5 s.
