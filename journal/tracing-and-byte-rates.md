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

Two more faults showed later, and both are older than the rate in bytes:

- `lethe import` gave up on a batch that the rate had held up for a minute. Four lines of 600 KB at 20 KB a second stopped at the third, and a new import begins with the first. It now waits, unless the batch is in doubt.
- Once simulated calls presented a key, reads were refused as past 200,000 operations a second. Each had paused for over a second after reading the clock, so the use since then seemed to lie ahead. A meter now goes by the latest time that it has been told.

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
| It is loaded, with no provider | 2.8 µs | The same code |
| A provider without an exporter | About 57 µs | 0 to 12 µs, in noisy runs |

A get took Python 45 µs of CPU at best. The API's getter reads the environment on each call while no provider is set, and many frameworks load the API.
A look at its private variable first (`2c508f70`) took 0.27 µs. Over ten alternating runs a get then took 178 µs in place of 187, and 63 µs of CPU in place of 71.
No user waits for that, so only the public getter is left.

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
