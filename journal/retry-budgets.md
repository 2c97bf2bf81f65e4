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
