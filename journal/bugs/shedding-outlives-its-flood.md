# Shedding went on at half load, long after a flood

**Found by** a developer, in `.ci/overload`. Its parts `gateway` and `inside` had 57 of 2,309 and 7 of 738 turns refused, two seconds after the flood.

**Cause.** A queue that stands refuses whatever would wait 25 ms, and each refusal made it stand for another second. At half load a gateway on one core
has such a hiccup more often than that, so the state fed itself.

**Fix.** At the gate `cpu` it also ends once the queue has been empty for 400 ms in all. A span of 250 ms in which it never empties starts that count anew, so a flood keeps it.

At first all gates had that rule. But where work leaves with a commit, each commit empties a queue that has been shed. In one run of `relayed`, 9% of calls were late, against 3% before.

**Test.** `TestHiccupsAtHalfLoadDoNotKeepAFloodsSheddingAlive`. Without the fix 2,829 calls are refused there.

`.ci/overload` [still fails](overload-test-fails.md) for other causes.
