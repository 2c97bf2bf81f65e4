# One busy key loses calls at a gateway with TLS

**Open. Found by** a developer, who measured [the fix for fairness](../fair-shares.md#connections).

**How it showed.** With 1,000 callers at a gateway that keeps 819 connections, a quarter of the calls failed.

**Cause.** Such a client dials for nearly every call. Each dial was let in, took a handshake and yielded, or was put out by the next.

**Tried, in `1f07c06f`.** Once a key had yielded, its address got an eighth of the room in new connections each second, and its other dials were closed at once, until the address showed a second key.

**Measured.** The quarter did not recur with 1,000 callers on six cores. With 2,500 on two, 98.63% of calls were answered before and 99.88% after, in one run each. As many failed in the warm-up either way.

**Undone.** A tester of that fix sent a second key's first calls from the same address, as behind a balancer. In each of eight floods its first one to five calls failed, though one key's flood may fail no call of another.
Nothing tells that key's dial from the flood's before the handshake. The figures are from a gateway of 256 MB on a crowded machine, in two runs each of 16 s, with Go's HTTP client.

| | With the limit | Without |
|---|---|---|
| The flood's calls that failed, with 1,000 callers | 7%; 6% | 3%; 7% |
| With 2,500 | 21%; 24% | 13%; 12% |
| Its answered calls, with 2,500 | 66,273; 85,293 | 35,854; 54,752 |
| Floods in which the second key's first call failed | 4 of 4 | 0 of 4 |

So the limit failed no smaller share of the flood's calls. What it gained was speed: a new connection from another address took about 0.1 s at most, and without it takes seconds.

**Test.** None. The loss depends on the speed of handshakes.
