# A saver for LangGraph.js, and threads that a product can use

## The problem

With any other checkpointer, a LangGraph.js app saved an erased sentence back one turn later. The saver of `ca2e42d8` returned before its commit and skipped messages that looked unchanged, and Python had lost data by both ideas.
In both languages a thread's id had to name its owner, nothing listed a user's threads, and an export had only packed bytes.

## The choices

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Where does the format's logic live? | In each package, with tests in which the two take turns on one thread | A route in the gateway. The diff of a list needs the parent's items, so each step would send the whole state, or the gateway would keep content between calls. Not built. Prunes, copies and deletes of runs exist only in Python. |
| Whose objects? | Each language writes with its own serializer, and reads the other's | One form for both would change what released savers read. A change of language stores the list once more. |
| How does the saver know a graph's call? | An `AsyncLocalStorage` around `_streamIterator`, `bulkUpdateState` and `getState`. A bundle's class is found when its first graph is made. | A key in the config, as in `ca2e42d8`, reaches callers and remote graphs. |
| Which deleted threads stop a run? | All that it has read, with its own deletes excused | Python's visits spare more runs, for twice the code. |
| How does the owner reach a subgraph's read? | From the root's head. The wrappers add it to the configs of a state's tasks. | An owner inside the returned `thread_id` would change the id that programs compare. |
| How are threads listed? | By the mark `saved`, and by the latest head where an older saver left none. Each one that is listed is checked for a live head. | A record of its own misses a touch, as [the handle's did](user-handle.md#the-list-of-threads). |

A first version tied a graph to every thread that its nodes read, so a node that listed its user's threads and deleted one failed its run. Now only the graph's own thread ends it so.
In a trial, it also opened and went on with the threads that the savers of store versions 5 and 6 had stored.

Two things that only the tests across languages showed: Python's graph failed on JavaScript's interrupts, which are plain objects, and the MessagePack library refuses a key such as `constructor`, which any state may have.

## What a review found

| Mistake | Effect | Now |
|---|---|---|
| The hook was on a graph's `stream`, which a chain that streams never calls | A node's delete of its own thread was undone, and an answer to an erased question was saved | It is on `_streamIterator`, which every run goes through |
| The inputs of a chain's `batch` share a run | One input put back the thread that another had deleted | Such a run's deletes are never excused. Nothing there tells the inputs apart, so none can start a thread over. |
| A graph without a saver was taken to read nothing | With a saver in its config, its own delete was undone | The config counts |
| JavaScript keeps a join as an array, and an empty channel as `undefined` | After one turn there, each turn in Python raised | Python converts both |
| Tasks have other ids in each language | A step's second answer went to its first question | `ConflictError`. To translate the ids would copy each LangGraph's private hash. |

## Speed

The wait for a step over `PostgresSaver`'s, with `durability: "sync"`, in three runs on three cores of a machine whose load was 20 to 50. Each saver has its own process, since ours wraps LangChain.

| | 10 turns | 50 turns | 500 turns |
|---|---|---|---|
| As it is | 1.04 to 1.11 | 0.72 to 0.81 | |
| The same, later | 1.13 to 1.18 | 0.80 to 0.89 | 0.35 to 0.37 |
| With short records stored without zlib, and random keys drawn ahead | 1.05 to 1.13 | 0.80 to 0.83 | 0.34 to 0.39 |
| The same, with the default `"async"` | 0.91 to 1.04 | 0.69 to 0.71 | |
| `MemorySaver` | 0.30 to 0.39 | 0.45 to 0.54 | 0.69 to 0.72 |

So **the floor is missed at 10 turns,** and the goal of half is met only at 500. At 10 turns the process is idle for 45% of the time, and no file has over 3%: what is left is the wait for three commits in a row.
zlib and random keys were 5% of the profile, but their gain did not show, so that code is not kept. Messages bypass LangChain's loader from the start, and I did not time that alone.

## LangGraph's own tests

They were run from outside the project, with our saver in the fixtures' place.

| Suite | Passed | The others |
|---|---|---|
| Python 1.3.6, all that take a checkpointer's fixture | 649 of 658 | Six put a checkpoint's writes before the checkpoint, outside a run. That is refused on purpose, since nothing tells it from a write after an erase. Three fail with `InMemorySaver` too. |
| JavaScript 1.8.2 at `969812df`, the 37 files that use `MemorySaver`, with ours for SQLite's too | 1,195 of 1,207 | Seven abort a run 10 ms after its call, and expect a node to have begun. One expects five parallel subgraphs to end in order. All eight fail with a `MemorySaver` that waits some milliseconds. Four, of zod 3, fail with `MemorySaver` too once an installed `langchain` is loaded beside the source under test, as our package does. |
