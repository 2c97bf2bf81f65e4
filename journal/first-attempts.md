# The clients' first attempts

**Problem.** Ten calls from Python or TypeScript took 2.1 times the wait and the CPU of plain SQL. The client alone took twice as much as psycopg or `pg`.
A profile gave the kernel 11% of it, and had no peak. As [before](doors.md), the cost is each distinct function that runs with cold caches.

**Roofline.** In Python, decoding a turn's replies takes about 450 µs and its system calls about 400, of 2,400. So no client of this protocol gets below 0.35 of the old one.

Each figure is the client's CPU for one turn, over the old client's. The versions took turns against one cluster, 200 times each, with a pause before every turn, and the figure is of the medians.
The machine was busy, so differences under 3% are unsure. [The clients' speed](../docs/performance.md#from-python-and-typescript) has the whole turn beside PostgreSQL.

## One place for validity

A trial with a second, flat path for plain reads had gained about 40%. It checked validity a second time, and lacked TLS, turns, the budget and some checks of input.
Here each call has one first attempt, and one function accepts the result of any attempt. The state of retries is made only after a miss, and is handed the first attempt's headers, deadline and reply.
So a failed first put keeps its id, its doubt and its not-after time.

That was expected to be most of the gain. It was the least of it.

| Python, each on top of the last | Ten calls |
|---|---|
| The first attempt apart from the retries; plain names written without reading them back | 0.93 to 0.98 |
| Known heads in both directions, and fewer functions in the pool and the decoding | 0.81 |

| TypeScript, likewise | Ten calls |
|---|---|
| The first attempt apart from the retries, and one async function in place of three | 0.99 |
| A lone read forms no party | 0.96 |
| Known heads in both directions | 0.90 |
| Long integers are looked for after parsing | 0.81 to 0.85 |
| One timer for a connection | 0.75 to 0.79 |

On asyncio, ten calls in a row went to 0.87 by Python's steps. They went to 0.77 once a lone read needed no task and a connection kept its timer. Reads at once went to 0.92, and in TypeScript to 0.82.

On a quiet machine, with the same servers, three runs gave the client's CPU in µs:

| | Old | New |
|---|---|---|
| Python, ten calls | 1,977; 1,933; 1,929 | 1,704; 1,619; 1,620 |
| Python, a batch | 847; 928; 952 | 797; 819; 887 |
| Python, reads at once | 1,490; 1,367; 1,557 | 1,252; 1,258; 1,283 |
| Python's `LetheStore` | 3,627; 3,146; 3,228 | 2,297; 2,117; 2,196 |
| TypeScript, ten calls | 2,158; 2,575; 2,343 | 1,848; 1,867; 1,729 |
| TypeScript, reads at once | 1,211; 1,300; 1,301 | 1,003; 1,209; 1,135 |

That is about half of the trial's gain. Of what is left, about half is decoding and system calls, and no other line takes 4%.

## Known heads

An expression for the usual head was tried again. It took 16 µs a call with cold caches, and is a second reader of HTTP.
Now the library parses each new head, and the connection remembers its bytes up to the length. A reply that is exactly those bytes, a length and that much body needs no parsing.
The gateway wrote its fields in a map's random order, which would have made most heads new. It now sorts them and puts the length last. An older gateway or a proxy only gets the slower way.

## The stores

Most batches are one get or one page. They went through all the sorting, splitting and merging of a large one, which in TypeScript cost more than the call.

| Ten calls of `LetheStore` | Python | TypeScript |
|---|---|---|
| The client's steps alone | 0.87 to 0.90 | 0.80 to 0.84 |
| And a lone read | 0.65 | 0.56 |
| The same within a run | 0.75 | |
| And a partial guard beyond 16 reads | 0.66 | 0.64 |
| Notes that make no JSON for each item | | 0.91 to 0.94 of the row above |

The benchmark calls the store outside any run, and had hidden the guard. A turn's put carried 123 reads, and took 1,340 µs against 470.
A [partial guard](run-guard.md) was already as safe as a whole one, but fails while a re-key is open, and was therefore kept for 1,024 reads. An era is even just then, so a run now knows beforehand. The put takes 700 µs.
A run during which a re-key begins or ends pays a refusal and a get for each put.

## Not kept

| Trial | Gain | Why not |
|---|---|---|
| Pages in columns, with numbers for times; the decoding alone | 100 µs a turn in Python, 220 in TypeScript | 2 and 5% of the whole turn, for a second form of every read in the gateway and both clients |
| Times parsed by hand in TypeScript | None | `Date.parse` looked dear in a profile, and the replacement was as dear |
| A second encoder for plain reads in TypeScript | 0 to 5% of the client | Unsure, and the checks of input twice |
| Results and `Validity` as `Struct`s, and memos for the digits of lengths | 5% of the Python client | 2% of the turn, and the public types would change |
| A socket that blocks, with its timeout in the kernel | Not measured; `poll` is 1% of the profile | gevent's sockets would ignore that timeout |
