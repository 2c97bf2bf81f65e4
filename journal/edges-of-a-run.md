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

## Three proofs that were wrong

We once listed three cases as limits, each with a proof that no check could tell it from harmless work. Each proof held only for the methods that were wrapped then.

| Case | The proof said | What it missed |
|---|---|---|
| [A chain's stream, in Python](bugs/a-chains-stream-began-its-run-when-it-was-read.md) | The call of a generator function runs no code. | A wrapper can run code at the call, and still pass for a generator function. |
| [The node cache, in TypeScript](bugs/the-node-cache-served-what-had-gone.md) | No wrapped entry reaches the graph or its cache. | The saver has since wrapped the graph's own methods. |
| [Work that a hub starts](bugs/work-that-a-hub-started-had-no-guard.md) | It looks like a new request, which must be saved. | A new request may be refused while a run from before the erase is under way. |

What a hub starts after its run has ended is like a queued job, and needs the guard handed to it.
