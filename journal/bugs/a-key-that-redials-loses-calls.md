# One busy key lost calls at a gateway with TLS

**Found by** a developer, who measured [the fix for fairness](../fair-shares.md#connections).

**How it showed.** With 1,000 callers at a gateway that keeps 819 connections, a quarter of the calls failed.

**Cause.** Such a client dials for nearly every call. Each dial was let in, took a handshake and yielded, or was put out by the next.

**Fix.** Once a key has yielded, its address gets an eighth of the room in new connections each second, and its other dials are closed at once. That ends as soon as the address shows a second key.

**Measured.** The quarter did not recur with 1,000 callers on six cores. With 2,500 on two, 98.63% of calls were answered before and 99.88% after, in one run each. As many failed in the warm-up either way.

**Cost.** A second key behind the same address may need several dials for its first call. After that the first key fares as it did before.

**Test.** `TestAKeyThatDialsAgainAndAgainGetsFewHandshakesAndKeepsOutNoOther`.
