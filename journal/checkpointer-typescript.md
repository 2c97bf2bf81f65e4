# The checkpointer in TypeScript

A LangGraph.js program kept its conversations elsewhere, so they outlived an erase. This port keeps the design of [Python's](checkpointer.md), and differs as follows.

## One thread, one language

The serializers differ: msgpack with Python's class paths, and JSON with LangChain's ids. Reading both would mean a second implementation of each,
and a program's own classes would still not cross. So every record has a field `js`, and each saver refuses the other's. Both keep the namespace `checkpoints/ID`.
Under separate ones, a delete in one language would have left the other's thread, and a graph that changed language would have begun empty in silence.

## Reaching the graph

`updateState` is no run to LangChain, and the saver cannot see that a call resumes. Python wraps `Pregel` for both. Here LangGraph is not a peer, and has two builds.

| Option | Why not, or why |
|---|---|
| Import it | Breaks programs that have only the store's peers. |
| `import()` it if it is there | The first call may come sooner, and a top-level `await` breaks `require`. |
| `enterWith` in `getTuple` | Leaks the run into a program that calls `getTuple` itself. |
| **Notice the class as a graph is constructed** | Chosen. LangChain's base constructor reads a getter, which the package defines. |

That leans on a detail of LangChain, which two tests hold. Should it change, an update still needs its parent to live, and a copy without a parent is refused.

## The wait

Python's saves wait up to 2 ms for each other. Here LangGraph's bookkeeping runs in microtasks, so one `setImmediate` gathers a burst, and a turn takes two commits with no timer.
Values are found through their head and never by version, so versions stay plain numbers.

| Wait over `PostgresSaver`'s | 50 turns | Longer |
|---|---|---|
| First version, in which unchanged messages are not serialized again | 0.88 to 0.93 | 0.76 at 200 turns, in one run |
| Plain messages are built by their constructor | 0.73 to 0.88 | 0.33 to 0.35 at 500 |

LangChain's loader takes about 60 µs a message. Over 300 turns, the median `getTuple` took 21 ms with it and 9 ms without. The loader still makes the first message of each shape,
and the shortcut is taken only if it gives the same. Neither of the first version's savings was measured alone.

At 50 turns the goals of 0.5 for the wait and 0.1 for the bytes are missed. On two cores a turn of 22 ms had two reads of 1.6 ms and two commits of 3 ms, and LangGraph with its saver in memory
already takes 0.35 of PostgreSQL's wait. Python's guess of the latest checkpoint would spare one read, and was left out for its code. The 7 KB of a turn are mostly the names and fixed parts of its eight records.

## What failed

The checks of all parents first went with every batch of a burst. With 600 subgraphs at once that passed the limit of 1,000 operations.
A check sees the writes before it in its batch, so each now simply precedes its records, which also took less code.
