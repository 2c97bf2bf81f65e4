# A key's bytes, tracing, and one table of retries

## A key's rate in bytes

A key with `--rate 100` stored 100 MB in 1.9 s, since an operation may hold a megabyte. The same key now takes 22.7 s.

| Default | Verdict |
|---|---|
| None | An option is no fix. |
| One number for all keys | Too low for an application's own key, or too high for a tenant's. |
| 8 KiB for each operation of the rate, and at least 4 MiB | Chosen. A confined key gets 16 MB a second on each node, and any other 1.6 GB. The least default pays for the largest request in 2 s, well inside a client's timeout. |

Only requests with a put count, so no node refuses an erase for it. A key from below floor 7 stays unlimited: to limit it at the raise could stop a running program.
It is no quota. Each node counts by itself, in memory, and counts an attempt before it knows whether it leads the shard.

The Go client sends a slow write again, and failed at once on a key's rate. So the first attempt's bytes could get the second refused, and a write that
was about to succeed would end as `outcome_unknown`. It now waits out the rate while a write is in doubt.

## The gateway's headers

Both go straight into the reply's head: 359 ns with an id, and no allocation (`BenchmarkTrace`, on a busy Xeon). Under `lethe bench --http`, six alternating runs on a shared
32-core EPYC gave 84 to 107 turns per CPU-second before, and 97 to 110 after, with medians of 99.5 and 100. Three earlier pairs on three busy cores,
whose builds differed in other commits too, were each 1 to 5% worse after.

The Python package knows a reply's head again by its bytes, and then skips the parser. Times in each head would end that, so the packages get them only
for a request with an id. For a like reason they send no `traceparent`: reads travel together only if their headers are equal.

An id that is too long or not ASCII is left out. To refuse it would break callers behind a proxy that adds one.

## Spans

To end a span may export it, which takes any time. Ended around the call, as is usual, it would lie between the last look at the validity and the caller, and
could hand on what had been erased meanwhile. So it ends just before that look. If the export makes the reply lapse, the second read lies outside the span.
Each package has a test whose exporter erases the memory.

| Added to a call | Python | TypeScript |
|---|---|---|
| The API is not loaded | 80 ns for the look | 16 ns |
| It is loaded, with no provider | 190 to 250 ns | The same code |
| A provider without an exporter | About 57 µs | 0 to 12 µs, in noisy runs |

A get took Python 45 µs of CPU at best. The first try asked the API's getter on each call, which reads the environment while no provider is set: 2 to 3 µs.
Many frameworks load the API, so that case is common. Now a look at the API's own variable comes first, and the getter decides if that name ever goes.

Neither package imports the API. Python finds it among the loaded modules, and TypeScript under the global symbol that all its copies share.

The Go client makes no spans. Go has no optional import, so each of its users would get OpenTelemetry's modules.

## One table of retries

`internal/verify/retrycases` has 49 calls and 6 stories of a budget. Its first run showed:

| Client | Difference |
|---|---|
| Go | An erase, or a write in doubt, that was told to stay away for an hour sat out its 10 s without another attempt. |
| The command line | A proxy's own 404 or 429 left a write in doubt, and the 429 was not waited out. |
| Python, TypeScript | By the clock's value, rounding left the line 63 places. |

Two differences are meant, and the table names them. The Go client leaves a key's rate to its caller, which may be a gateway. The command line tells its user at once of a gateway that fails.
