# A fenced call beside an endpoint that said 503 reported an outage

**Found by** a tester who held a record of requests against the promises.

**How it showed.** One endpoint said `below_floor`, and a proxy 503. Python and TypeScript tried for the whole timeout, and raised `UnavailableError`.

**Cause.** The remembered refusal won only over silence, 502 and 504.

**Fix.** It wins over 503 too. A proxy that says so twice is ruled out. A gateway that says `unavailable` itself keeps its time, since during a drain it may still hold a lease, and serve after an election.

**Cost.** None.

**Test.** `test_stragglers.py`, and `sdk/typescript/test/options.test.js`.
