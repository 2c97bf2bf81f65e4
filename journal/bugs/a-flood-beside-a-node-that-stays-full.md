# A flood beside a node that stayed full had puts refused for 45 s

**Found by** a developer, from a known limit.

**How it showed.** One disk of three stayed full. The other two filled for a moment, and puts were refused long after they had room again.

**Cause.** Puts wait for the last of replicas that have filled together, since that is about to purge. The node that had long been full counted as one.

**Fix.** They do not wait for a replica that has stayed full while they went on for 45 s. It has had its passes, and its floor has been guarding it.

**Test.** `TestAFloodBesideANodeThatStaysFullHoldsUpNoLaterPut`.
