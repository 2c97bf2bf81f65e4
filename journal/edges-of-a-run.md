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

## What stays a limit

Each of these would take one more patch of another library. Every such patch so far has had a way around it, and the explicit guard has none.

- **LangGraph's node cache** is a second store. A hit calls no node and no store, so the run is never told what the cached result was made of.
- **A greenlet** starts with an empty context. Its put looks like one from outside any run.
- **A chain's stream** is a generator of LangChain's, in which no code runs at the call. A graph's own streams are wrapped.
