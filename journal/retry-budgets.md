# Retry budgets

**Problem.** Callers that retried as the Python client did sent twice a gateway's capacity for 5 s, and then half of it. For the
next 50 s at most 1% of turns were good. A refusal costs a gateway about half a put, and each call made a dozen.

| Option | Why not, or why |
|---|---|
| Ten successes earn one retry | It leaves first attempts alone. At four times capacity their refusals alone cost twice what the gateway has. It also fails a lone caller whose key is past its rate. |
| Send 1.25 times what was lately served | A rate needs a span to be measured over, and grows once a span. A prototype took 2 to 6.5 s to recover. |
| **Every attempt pays, and gets 1.1 back unless it is refused** | Chosen. It is a congestion window: it needs no span, and grows with each round trip. |

A call that finds the account empty could fail or wait. If all fail, so does a bulk load under a key's rate, which has always
worked. If all wait, 5 s of excess take 10 s to serve at half load. So 64 may wait, in a line that moves at a fixed pace. A place is
only a time, so a call that is cancelled leaks nothing. These two were argued, not measured.

The queue before an event loop's 64 turns is such a backlog too. A bulk load and a flood both fill it, and differ only in that a flood keeps
arriving. Hence the rule that sheds a call which newer ones have followed for half a second.

## Figures

`sdk/python/bench/burst.py` ran in 16 processes on four cores of a shared host. Three nodes had one core. The gateway shared another with three
busy loops, since Python could not otherwise outrun it, and so served 780 to 1,070 turns a second. Each figure is of one run.

| Gateway and client | Burst | Good in the 1st, 2nd and 3rd second after it | Goodput during it, of capacity |
|---|---|---|---|
| Neither changed | 2× | None for 12 s | 4% |
| Gates alone | 2× | None for 12 s | 8% |
| Budgets alone | 2× | None for 12 s | 1% |
| Both, with a line of 64 throughout (`9a8664c1`) | 2× | 38%, 83%, 100% | 51% |
| **Both, with a line of 5 in a flood** | 2×, threads | 95 to 97%, 100%, 100% | 55%, 59% |
| | 2×, asyncio | 89 to 98%, 100%, 100% | 39%, 40% |
| | 4×, threads | 82 to 98%, 100%, 100% | 29%, 60% |
| | 4×, asyncio | 80%, 100%, 100% | 47% |

Goodput is worst in a burst's second and third seconds, and was 42 to 87% in its last.

**Wrong guesses.**

- *Budgets alone end the outage.* The old gateway's refusals have no scope, so each counts against one owner of 2,000. To count them against
  all would let one noisy owner fail the others. It also refused only after a second or more.
- *A line of 64 is short.* In a flood it stands full, and each call in it is 1.3 s late. Its overflow shows that the callers are not the patient kind, so it then shrinks.
- *An event loop's queue should shrink likewise,* from 0.5 s to 0.1 s. Goodput was 36% at 2× and 54% at 4×, which is no clear gain, so that was left out.
- *A key's rate is one more kind of overload.* Programs that had always finished under a key of 500 operations a second now failed, though the gateway was idle.
  So that refusal has a scope of its own, under which nothing is dropped. Each figure is of one run on real processes.

| Puts that failed | Store version 4 | As overload | With the scope `rate` |
|---|---|---|---|
| Python, 3,000 gathered and 100 more a second later | 0 | 2,109 | 0 |
| TypeScript, the same | Not run | 1,969 | 0 |
| Python, 3,000 from 200 threads | 0 | 2,178 | 0 |

## The rules at store version 7

A refusal opens an account for its scope, which closes a second after the last one.

| Event | The account |
|---|---|
| It opens | Holds 32 attempts |
| An attempt is sent | Pays 1 |
| That attempt is not refused | Gets 1.1 |
| It is refused | Gets nothing, and keeps at most 32 |
| A call finds it empty | Gives it a place in line. One call leaves the line every 20 ms, for free. |
| 64 calls are in line | The call fails with `overloaded`, unsent. The line then has 5 places, until none has failed so for a second. |

So a client sends about a tenth more than is served, plus 50 attempts a second. Once the refusals end, what it may send grows with every round trip.

- **Patient callers are only slowed.** Up to 64 that each wait for their answer always find a place. `lethe import` keeps trying for a minute in any case.
- **A key's rate only slows.** Its line has room for all, and nobody waits in it for over 1.3 s. The Go client does not retry such a refusal.
- **An owner's or a shard's refusals fail no other's calls.** Those of a tenant or a server hold back that key's calls to that gateway or node alone.
- **Reads, scans and writes have accounts of their own,** so full disks hold back no read.
- **These are never held back:** an erase, the repeat of a write in doubt, a redirect, a failover, the repeat of a read that has lapsed, and a lease's renewal.

An event loop in Python or TypeScript runs 64 calls at once, and the others wait their turn in order, erases too. While an account is open, other than for a key's rate, one of its calls
fails if 64 others have joined that queue over 150 ms after it. Any number of calls that are started together just wait.
The threads of a blocking Python client take turns likewise, but go ahead without one after a second, or a tenth of their timeout if that is less.

A refusal without a scope counts as its owner's alone.

`sdk/python/bench/burst.py` sends two or four times a gateway's capacity for 5 s. With 16 Python processes and a gateway on a quarter of a core,
80 to 98% of the next second's turns were served within 1 s, and all from then on. The journal has the runs and the reasons.
