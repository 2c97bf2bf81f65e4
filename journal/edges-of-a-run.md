# The edges of a run

## State in configs

The saver kept a run's id and threads in `configurable`. LangGraph streams that, so a caller could start the next run with the last one's id.
The keys now have LangGraph's own prefix, which it strips from what it streams. The prefix alone would still let `RemoteGraph` send them on, so their values are opaque objects, which it drops.
Moving the state to the callback handler was rejected: a handler given to a nested graph replaces those that the graph would inherit.

## Workers

No context reaches a queue or another process, so the program hands the guard over. It names one owner, and dates the run's start by that owner's epoch.
A guard for all owners would need the start as a time, and so two clocks that agree.

## A slash in a user's id

`acme/ana/trip` may be a thread of `acme` or of `acme/ana`. Comparing with the owner that the run's store uses would miss every run without a store.
So a save is refused if the id has more labels than the template, unless the template says that it may. Reads and deletes pass, so old threads can be removed.
The escape is `{slash}`. Percent signs were rejected, since programs that already quote their ids would have found their threads under another owner.
Any escape is some name that version 6 could store, and that owner's threads then seemed empty. So a read that finds nothing, and a delete, look under the unescaped name too, and refuse if the thread is there.

## The node cache, in Python

A hit calls no node and no store. The first verdict was that only a new patch could reach it. That was wrong: a graph's streams are wrapped already, and that wrapper has the graph and the run.
It now runs a shallow copy of the graph, whose cache is a view of the real one.

| Option | Verdict |
|---|---|
| Refuse the puts of a run that has a cache, once the owner has had an erase | It would refuse a user who goes on, for ever. |
| Hand the view down as `__pregel_cache` | Subgraphs would inherit it in place of their own caches. It is done only where the caller has set that key. |
| Keep the run's guard in the entry, and give it to the run that hits | Safe, but every later run is refused until the entry expires. |
| The same, and an entry is a miss once an owner's epoch or era has moved | Chosen. The node runs again, and nothing is refused. A hit costs one read for each owner. |

The reads are in the entry, so processes may share a cache. Its key has a suffix, so an entry without reads from an older package is never hit.
A review found that an entry knew nothing of its run's conversations. With a `key_func` that leaves the messages out, a hit brought a deleted conversation back. It now has those too, and each owner that its run had met.
An entry has all the reads of its run, not only its node's. That costs misses, and never a refusal, unless an erase comes during the run that hits.

## Greenlets

Here too the first verdict was wrong. gevent has a public hook, `Greenlet.add_spawn_callback`, which runs in the spawner. Such a greenlet is now treated as a thread.
`spawning_greenlet` was rejected: it shows what the spawner does now, which may be another run. A plain greenlet has no hook, but its parent waits for it, and shows its context as `gr_context`.
The walk up stops at a scheduler's greenlet, since a hub's parent is the main greenlet, whatever that is running.

A review found two more that need no patch. A program's own subclass of `greenlet` was taken for a scheduler's, and now only gevent's and eventlet's classes are.
`spawn_raw` calls no hook, so there `spawning_greenlet` is used after all. It may hold such a greenlet to its spawner's later run, which costs a refusal and never a revival.

## What stays a limit

Each needs one more patch of another library. Every such patch so far has had a way around it, and the explicit guard has none. A closing stops them all. An independent review has agreed to these proofs.

**A chain's stream, in Python.** `RunnableSequence.stream` is a generator function, like most of LangChain's streams. Its call makes a generator and runs no code, not even a profiler's hook.
A test pins that. Take two programs. One calls the stream, a clearing comes, and it reads the stream. In the other the clearing comes before the call, and the input is new.
All code of ours sees the same events in both. The second must be saved, so no check can refuse the first. A graph's `__ror__` could return a sequence of our own, but that is a patch, and misses `RunnableSequence(a, graph)`.

**The node cache, in TypeScript.** LangGraph keeps the cache in the graph and in its loop. No config of a node has it, and `invoke` and `stream` of a graph are not wrapped there.
The wrapped entries get only a config and the graph's `toJSON()`, which has no fields. A hit starts no runnable, so no callback fires.
The review walked all that those entries and a node are given, in a miss and in a hit, and reached neither the graph nor its cache.
A hit can leave a gap in the steps' numbers, but not if another node runs in the same step. The store then sees what it sees in a graph that lacks the cached node, and whose value is new.

One thing does work through the present wraps: a forged config around each run, with a `cache` that never hits. It takes the place of the graph's own, and cannot reach that.
It must be set before anything shows whether the graph uses the store, so it would switch off the cache of every graph in the process. That is a larger patch than a wrap of `Pregel.stream`, which would allow Python's design.

**Work that a hub starts, in Python.** eventlet's `spawn` makes a greenlet whose parent is the hub, keeps no spawner, and calls no hook. `greenlet.settrace` sees only the hub's switch to it.
The hub also starts a callback of gevent's `link`, and gevent's pools of threads have a `submit` of their own. Take a put from such work that a run has asked for, and one from a server's new request that was started in the same way.
Both come with an empty context while some run is under way. The second must be saved, so no check can refuse the first. A plain or raw greenlet is the same once its run has ended, since its parent shows only what it does now.
