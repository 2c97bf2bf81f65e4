# Figures of single features

The manual gives the headline of each of these. Here are the runs and the methods.

## Search

`compare --shape single --systems lethe,postgres --case recall --owners 5 --working 2000` times one caller's searches for ten memories of 400 bytes, by four rarer words,
with a put before each. It checks the first hit and every value. PostgreSQL 18 has a GIN index, pgvector's exact scan and a fusion of ranks.
Each cell is the median wait in milliseconds, **Lethe / PostgreSQL**, as the mean of two runs at commit `a6bc15f0`. Three replicas and the client shared 6 cores
of a 32-vCPU AMD EPYC, and Lethe had its default memory.

| Memories, dimensions | Text | Embedding | Fused | Fused, the first search |
|---|---|---|---|---|
| 3,000, 384 | 0.37 / 1.3 | 0.89 / 3.6 | 0.96 / 4.6 | 14 / 5.4 |
| 3,000, 1,536 | 0.43 / 1.3 | 1.3 / 8.7 | 1.5 / 10 | 26 / 13 |
| 100,000, 384 | 1.1 / 17 | 5.0 / 47 | 6.6 / 68 | 361 / 73 |
| 300, 384, of 100 owners in turn | 0.29 / 0.67 | 0.85 / 0.87 | 0.84 / 1.2 | 1.8 / 1.3 |

## Recall

Recall@10 is the share of a question's evidence among the top ten. The data is seven conversations of LoCoMo (Maharana
et al., ACL 2024), with its authors' evidence labels; it is not in this repository. Choices were made on the first four.
The figures were recorded at commit `6e0b389`, before `ł`, `ø` and their like were folded.

```sh
python bench/recall/recall.py MEMORIES QUESTIONS --endpoint http://127.0.0.1:7400 --model Xenova/all-MiniLM-L6-v2
```

| Conversations | Questions | Text | Embedding (all-MiniLM-L6-v2) | Fused |
|---|---|---|---|---|
| First four | 755 | 0.654 | 0.414 | 0.708 |
| Other three | 590 | 0.655 | 0.429 | 0.697 |
| All | 1,345 | **0.654** | 0.421 | **0.703** |
| Range over conversations | | 0.621-0.710 | 0.326-0.510 | 0.660-0.735 |

Fused is better than both parts in six of the seven; in the other it is 0.702 against text's 0.710.

## The saver

A turn is two messages of 250 characters and three steps, with `durability="sync"`. Lethe has three nodes, and PostgreSQL 15 waits for one of two standbys.
The savers take turns in one process, and every answer is checked. The figures are of six runs of 50 turns and three of 500, on an idle AMD EPYC virtual machine of 32 cores.

| | Median wait for a step, 50 turns | 500 turns | One copy, 50 turns |
|---|---|---|---|
| `LetheSaver` | 5.4 to 6.3 ms | 9.3 to 11.1 ms | 0.49 MB |
| `PostgresSaver` | 5.7 to 6.4 ms | 15.4 to 19.4 ms | 1.7 MB |
| `InMemorySaver`, which is LangGraph's own work | 2.0 to 2.3 ms | 6.8 to 8.3 ms | |
| **Lethe over PostgreSQL** | 0.90 to 0.99 | 0.57 to 0.60 | 0.29 |

Lethe's bytes are names and values, and 192 more for each record. PostgreSQL's are its tables and indexes. Neither counts its log.
A turn takes six requests, and one more if the client has not seen the thread before.

```sh
pip install langgraph langgraph-checkpoint-postgres 'psycopg[binary]'
python sdk/python/bench/conversations.py --turns 50 500   # with lethe and PostgreSQL's programs on the PATH
```

## The saver in JavaScript

A step's median wait over that with `PostgresSaver` 1.2.0 on PostgreSQL 18, in six runs (three at 500 turns) on three busy AMD EPYC cores:

| 10 turns | 50 turns | 500 turns |
|---|---|---|
| 1.04 to 1.18 | 0.72 to 0.89 | 0.35 to 0.37 |

```sh
(cd sdk/typescript && npm ci && npm install --no-save @langchain/langgraph-checkpoint-postgres)
python sdk/python/bench/conversations_js.py --turns 10 50 500
```

## Derived memories

`go test ./internal/store/shard -run '^$' -bench Derived -cpu 2` times one replica on Pebble, without Raft or sync. These three runs were recorded at commit `24d6218`,
before rows were packed by owner, on an AMD EPYC machine that was busy with other work:

| Operation | Time |
|---|---|
| A put without sources, and with 1, 20 and 100 | 10 to 13 µs, 47 to 50 µs, 0.21 to 0.25 ms, 0.9 to 1.1 ms |
| The erase of a source with 10 descendants | 0.13 to 0.16 ms |
| The same with 100,000, and then their sweep | 4 to 6 ms, and 1.4 to 1.5 s |

## Imports

Each cell has thousands of rows a second: Lethe / PostgreSQL 18's `\copy`. Values have about 400 bytes, and embeddings 1,536 dimensions.

| Rows | Owners | Import of new lines, whose owners alternate | Export | Import of that export |
|---|---|---|---|---|
| 100,000 | 1 | 51 / 57 | 102 / 375 | 27 / 62 |
| 100,000 | 1,000 | 51 / 62 | 142 / 426 | 32 / 57 |
| 60,000 | 20,000 | 14 / 82 | 24 / 368 | 10 / 87 |
| 10,000 with embeddings | 1 | 4.1 / 3.6 | 7.5 / 9.2 | 2.8 / 3.1 |
| 10,000 with embeddings | 100 | 5.5 / 4.0 | 9.4 / 9.3 | 4.1 / 4.1 |

These are single runs of `compare` with `--transfer all`, which also checks what comes out. The third row is of commit `d7443dfa`, and the others of `2b5659fa`, but Lethe's imports in the first two rows are medians of three later runs.
Three replicas and the command shared six cores of a busy virtual machine. The last column includes a wait of 0.4 to 1 s for the mark.
Another caller's gets had a p99 of 3 to 15 ms meanwhile, and of 10 to 30 ms beside embeddings.

The input is streamed. By `/usr/bin/time`, at commit `2b5659fa`, 300,000 lines of 500 bytes took 163 MiB. Imports has the speed.

## Floods

`.ci/overload` floods three nodes and a gateway, and checks every answer. A turn is nine reads in a batch and then a put, over 2,000 unevenly busy owners. It is good if it is
answered within 1 s. **Goodput** is good turns, as a part of what patient callers had just reached. Each figure is one run, with floods of 6 s, on six cores of a shared AMD EPYC whose speed varied twofold.

| | Measured | The test requires |
|---|---|---|
| Goodput at twice the turns, over plain HTTP, with the gateway on one core, where it serves 3,400 to 4,000 a second | 73, 79, 85, 96 and 98% | 70% |
| The same through a gateway inside a node, with all nodes on one core | 71 and 73% | 70% |
| Goodput at twice the puts, over plain HTTP, with the nodes on one core | 78, 78, 83 and 100% | 70% |
| Calls of that flood that got neither an answer nor a refusal within 1 s | 2 to 6% | 10% |
| Goodput at four times, from the Go client, with the nodes on one core | 89% of turns; 86% of puts | 60% |
| Another tenant's turns, and erases, that failed in all those | None | None |
| Turns that failed around a stall of 1 s at half load | None in 10 stalls over HTTP without a timeout, or in one from the Go client | None |
| Another tenant's read p99 beside 1,000 callers of one owner, bulk saves, and 500 erasers | 32 to 49, 13 to 20, and 30 to 50 ms | 50 ms |
| Beside searches | 8 to 12 ms | 50 ms |
| Beside puts of a megabyte | 23 to 49 ms | 50 ms |

Several runs came close to their bounds, so the test may fail on a busier machine.

`burst.py` and `burst.js`, in the clients' `bench` folders, send four times the turns for 5 s from 16 clients, to a gateway on a quarter of a core:

| From | Goodput | Good turns in the second after |
|---|---|---|
| TypeScript | 76 and 98% | 95% or more |
| Python's event loops | 76 and 90% | 98% or more |
| Up to 16,000 Python threads | 67, 68, 80, 81 and 84% | 98% or more |

Callers that retry without a budget have kept a gateway overloaded for 20 s after a burst of 5 s. At four times its capacity, plain callers have left it
a goodput of 11 to 28% of turns, and their puts failed other tenants' calls too. Neither has been measured under the present rules for shedding.

## Crowds of connections

`go test ./cmd/lethe -run 'PastALimit|Stalled' -v` tries each size at its limit, just past it and far past it. It then sets crowds on a
node and a gateway of 256 MiB each: 4,500 silent connections, 200 half-sent requests of 8 MiB, and unread replies of 600 to 800 MB in all.
Another owner's megabyte must be saved and read meanwhile. As recorded at commit `09da31b`, before rows were packed by owner, on 16 cores of an AMD EPYC, the node peaked at 212 to 229 MiB, and the gateway at 174.

## Purges

From store floor 7 a pass writes about 1% of a store after a few erases, and a tenth to a fifth where owners have 65 working memories. The figures below are of commit `a39924c`, which had a key for each row.

Two clusters of three nodes ran side by side for 30 minutes, on 8 shared cores of an AMD EPYC virtual machine. Each began with a
million records of 400 B and took a production node's share of the peak: `lethe bench --owners 300 --rate 333 --duration 600s`, three
times. Beside that, 300 records a second were saved for a minute and expired, and one owner a second was erased.

One cluster had `--purge-within 10m`, and a backup to a directory every 10 minutes. Its nodes made a pass every 3.5 to 4 minutes, which is more rows a second
than the default asks of a node with 120 million.

| | Neither | Purge and backups |
|---|---|---|
| Turns per CPU-second, in the three runs | 248, 243, 226 | 244, 238, 221, or **1.9% less** each time |
| Read p99, ms | 4.1, 5.9, 7.5 | 4.2, 5.9, 7.4 |
| A node's directory at the end, with 650 MiB of live values | 1,287 to 1,338 MiB | 905 to 1,039 MiB, or **1.4 to 1.6 times** |

At this light load a node's fixed costs weigh much, so these are well below that storage's figure at the peak. Up to 420 MiB of those directories was
the commit log, which can now take more. The cost at the peak was not measured.

## LangGraph's own tests

They were run from outside this repository, at langgraph `f09cfe8` and langgraphjs `f8bdf16`, against `lethe dev`. The stores'
fixtures were swapped for a `LetheStore` with the template `{owner}` and `scan_owners`.

| Suite | Passed | Failed, by a difference above | Left out |
|---|---|---|---|
| Python `sdk-py`, integration `test_store.py`, on the routes | 4 | | |
| Python `checkpoint-postgres`, `test_store.py` and `test_async_store.py` | 57 | 1 expects a blocking call in an event loop to raise | 50 cases of other distances; 12 tests of SQL or the connection pool |
| JS `checkpoint-postgres`: batch, CRUD, namespace and search groups | 28 | | The groups on connections, statistics, migrations, sweeping, and its own vector and hybrid search methods |
| JS `checkpoint`, the `InMemoryStore` group | 7 | 1 expects the oldest item first, where Lethe gives the newest | |
