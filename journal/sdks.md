# The Python and TypeScript clients

All figures are from a busy machine, against `lethe dev`.

## Which HTTP library

**Problem.** A small read takes the cluster about a quarter of a millisecond, so the library can be most of a call. Client CPU
for one get, in µs, from one run each:

| Option | CPU | |
|---|---|---|
| `http.client` | 119 | Has no pool |
| **urllib3** | 235 | Chosen |
| httpx | 484 | The usual choice, and one library for both clients |
| httpx on asyncio | 731; 1,321 with 100 at once | |
| **aiohttp** | 247; 124 with 100 at once | Chosen, and imported only when used |
| Node's `fetch` | 659 | Needs a dependency to take a CA |
| **`node:http`** | 229 | Chosen. The price is that the package does not run in a browser. |

In Python a call is a generator that yields requests, so retries and the validity check exist once for both libraries.

## The worst gap: embeddings as JSON

Timing each call showed embeddings as the largest cost that the clients add: a store's batch of 1,000 puts with 1,536 dimensions
took 3 s, and 2.3 s of it was Python's CPU. The gateway now also takes an embedding as base64, and the clients send that. A batch
of 20 puts with 3,072 dimensions, old and new alternately, three times:

| | As numbers, ms | As base64, ms | Client CPU, ms |
|---|---|---|---|
| Python | 87, 86, 64 | 22, 14, 11 | from 34-42 to 3-4 |
| TypeScript | 56, 50, 47 | 20, 13, 15 | from 12 to 5 |

## Not-after from the caller's clock

| Option | |
|---|---|
| Leave it to the gateway | Each try gets a new 10 s from when it is read, so a try that was stuck on its way can apply at any later time. |
| Five minutes ahead, to allow for clocks | A write that ended in doubt could still land minutes later, after an erase. |
| **The call's timeout, corrected by a refusal's `Date` header** | Chosen. A wrong clock costs one more try, once. |

## LangGraph

- *A query without an index should return only text matches.* But the Python PostgreSQL store ignores such a query and returns the
  newest items, and one of its tests counts on an item whose text does not match. So matches come first, and the newest follow.
- *One embedding for each indexed field*, as upstream has, would need a new row format or a hidden record for each field. Neither was
  built. The fields are embedded as one text, and upstream's tests of that scoring fail.
