# Shedding went on at half load, long after a flood

**Found by** a developer, in `.ci/overload`. Its parts `gateway` and `inside` had 57 of 2,309 and 7 of 738 turns refused, two seconds after the flood.

**Cause.** A queue that stands refuses whatever would wait 25 ms, and each refusal made it stand for another second. At half load a gateway on one core
has such a hiccup more often than that, so the state fed itself.

**Fix.** At the gate `cpu` it also ends once the queue has been empty for 400 ms in all. A span of 250 ms in which it never empties starts that count anew, so a flood keeps it.

Inside a node the queue may never be empty, and 42 of 1,024 turns were still refused. So a refusal of a caller without a timeout now prolongs the state by only three turns.
Our own clients hold back many calls for each refusal, so theirs still count for a second.

At first all gates had the first rule. But where work leaves with a commit, each commit empties a queue that has been shed. In one run of `relayed`, 9% of calls were late, against 3% before.

**Tests.** `TestAFewImpatientRefusalsDoNotKeepAFloodsSheddingAlive`, and `TestHiccupsAtHalfLoadDoNotKeepAFloodsSheddingAlive`. Without the fix 2,829 calls are refused there.
