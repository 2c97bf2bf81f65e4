# The turn from Python and TypeScript

**Problem.** Most assistants are written in these languages, and from there a turn cost 1.2 to 2.6 times the CPU of plain SQL on a replicated PostgreSQL.
`compare --doors` showed it. The client alone took 2.7 times as much as psycopg, and 3.5 times as much as `pg`. [The clients' speed](../docs/performance.md#from-python-and-typescript) has the outcome.

The figures here are the client's CPU for one turn, in µs, on a shared virtual machine. Those in one table were taken in alternation; two tables cannot be compared.

## A call wakes to cold caches

The first guess was that decoding is what costs. In a tight loop a page of 20 took 50 µs, so six pages could explain 300 of 3,700.
But a caller sleeps between turns, and between calls. Each function that it then runs costs several times what it does in a loop, and the profile has no peak.
So every step was measured with 10 to 30 ms between turns, and what helped was to run less.

## Python

| Step, each on top of the last | Ten calls | Reads in a batch |
|---|---|---|
| Before | 4,095 | 2,494 |
| msgspec into a dataclass; a socket that never blocks, for 4 system calls in place of 8; bodies without defaults | 2,952 | 1,796 |
| `Memory` as a `Struct` | 2,602 | 1,704 |
| Requests and replies as `Struct`s, fewer functions in the transport, and a plain success matched by one expression | 2,553 | 1,607 |
| A read without options builds no operation, and is written by msgspec | 2,297 | 1,537 |
| For scale: prepared bytes on a bare socket, and the decoding | 1,174 | |
| The same, with only keys and values decoded | 1,002 | |
| The same, with nothing decoded | 757 | |

Writing every body with msgspec then gained 3 to 5%. It writes NaN as null and a set as a list, where the client must refuse them.
So its bytes count only if they read back equal, and otherwise the standard library has the word. Equality overlooked the order of an `OrderedDict`, so subclasses go that way too (`21bc5f85`). It also refuses some JSON that others may have saved, such as `1e999`, and the same holds there.

On asyncio, a protocol over the same parser replaced aiohttp. With shared requests, the turn went from 6,922 to 2,835. `LetheStore` went from 8,049 to 5,661 by the first step and a short way for a search of one page.

| Not kept | Why |
|---|---|
| The expression for a plain success (`7e926843`, removed in `3b51385b`) | 2 to 4%, for a second reader of HTTP |
| A plain dataclass for `Memory` (`3e35e9d4`) | A page takes 25 µs, or 42 with slots, against 13. The `Struct` needs a hook for Pydantic, and limits subclasses. |
| Operations and `Validity` that are not frozen | A `Put` is built in 0.7 µs against 1.9, and a `Get` in 0.3 against 0.5. That is too little to stop programs from hashing them. |
| One flat function for a first attempt | A trial gained about 12%, but it holds the check of validity a second time. |

The new transport passed every test, and failed at once under uvloop, which lacks an option of `create_connection`. A run behind nginx, with TLS and cancellations, found that.

## TypeScript

| HTTP by | Ten calls | Reads at once |
|---|---|---|
| `node:http`, before | 7,512 | 4,363 |
| undici's `dispatch`, with shared requests (`09d1b798`) | 7,102 | 3,696 |
| **A plain socket** with `onread`, likewise | 3,480 | 2,514 |
| `pg`, beside them | 2,151 | 1,477 |

These processes had made only 240 turns, so their compilers were still at work. undici also takes 120 ms to load. The socket first had a reader of our own (`2f23185d`).
**http-parser-js** replaced it, for 1,535 against 1,454 with ten calls, and no change with two requests. It counts the piece that ends a reply towards the next head, which at first failed replies of over 80 KiB (`d7122a2a`).

- **`Map.clear()` kept every reply alive.** V8 links a cleared map's table to the next, so one old table held all later ones, and their replies were promoted. A new map each time took the reads at once from 1,858 to 1,431, in two runs.
- Constant keys, a cache of field names and no `queueMicrotask` gained 3 to 5% together.
- One timer for a connection, in place of one for each request, gained 2%, and was not kept.
- A lone read pays 3 to 8% for waiting a tick to see whether others come.

## Calls that begin together

They leave as a batch, which gateways of store version 4 take too. The sharing lies **below** the retries: each call is handed the reply that it would have got alone, and judges it by itself.
So no rule of retries, budgets or validity had to change. Only first attempts share. If the batch is refused for what one read may have caused, each goes alone.

One guess here was wrong, and gave short pages: a batch's lists share its 4 MiB, and do not have that much each. A list that was crowded out now goes again, alone (`035fe78c`).

Writes do not share. A batch is atomic and has one id, so one write's refusal, timeout or doubt would be everyone's. Scans do not, since a get would wait for them.

## Finding the leader

The hash that places an owner is keyed, so a client cannot compute it. It learns from replies, and an owner's first call may take a hop.
A reply names nodes and no address, so a client calls only what its user has listed, and proxies and certificates need nothing new.

## The idempotency key stays

Each write carries a key, which [costs the nodes more](request-ids.md) than a random id. Two clusters took turns at 30,000 puts, seven times:

| | The servers' CPU for a put, µs |
|---|---|
| With a key | 309 to 334, median 324 |
| Without | 281 to 318, median 288 |

That is a tenth of a put, and about 1% of a turn. Some id is needed, since a retry may come through another gateway. A cheaper kind would have to mean the same at both versions of the gateway,
and on both sides of a raise of the floor, or a write could apply twice. It was not built.

## What is left

PostgreSQL is asked for two columns, and a memory has eight fields. A page in columns, with numbers for times, would save the client about 170 µs a turn in either language, by trials of the decoding alone.
The gateway spends 6% of the servers' CPU on encoding. Together that is under a tenth of the turn, for a second form of every read. It was not built.

## The parts of a turn at commit `1b9559c3`

Milliseconds, **Lethe / PostgreSQL**, with gateways inside the nodes. A run has only 720 turns, so its p99 is rough.

| Door | Client's CPU | Servers' CPU | Wait for the reads | p99 wait |
|---|---|---|---|---|
| Python, ten calls | 1.6 / 1.5 | 2.5 / 2.1 | 3.0 / 2.4 | 7.4 / 5.5 |
| Python, reads in a `batch` | 0.8 / 0.7 | 1.6 / 1.6 | 1.0 / 0.9 | 4.4 / 3.4 |
| Python, reads in `asyncio.gather` | 1.3 / 1.9 | 1.5 / 2.1 | 1.5 / 1.6 | 6.9 / 6.6 |
| `LetheStore`, ten calls | 2.1 / 3.6 | 2.4 / 4.7 | 3.3 / 8.2 | 8.1 / 16.4 |
| TypeScript, ten calls | 1.7 / 1.4 | 2.2 / 2.0 | 2.7 / 2.2 | 9.2 / 5.0 |
| TypeScript, reads in `Promise.all` | 1.1 / 1.0 | 1.6 / 1.7 | 1.1 / 0.8 | 8.3 / 5.7 |
