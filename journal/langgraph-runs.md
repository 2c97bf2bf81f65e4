# LangGraph's store beside erases

`BaseStore` has no place for an owner, an epoch or a source. Three wrong answers came of that. [The guard has since moved into the shard](run-guard.md).

## A run saved its summary of a user who had been erased

**The condition.** The put has to carry something of the run's read.

| Option | |
|---|---|
| `if_epoch` | It counts key erases, and `delete` is one. Any run's delete would fail every other run's put. |
| Scan the evidence since the read | It could count namespace erases too, but the work has no bound, and a bound turns many deletes into a refusal. |
| **`if_owner_epoch`, against the minimum epoch** | Chosen: one comparison. |

A restore brings back evidence and not the minimum epoch, so an erase from before a restore counts as one of the owner.

Below store floor 3 the Go client sends `if_epoch` in its place. That alone would fail working graphs during an upgrade, so the
stores move their epoch past their own deletes, and past any erase that left a memory from before the read alive.

**What a run is.** LangGraph tells a store nothing of the run that calls it.

| Option | |
|---|---|
| `thread_id`, or one epoch for the store | The user could never be saved to again. |
| `run_id` | Optional |
| `RunControl` | Subgraphs share it, but a server may give one to all its runs. Python cannot refer to it weakly. |
| Python's stream writer | New for each run, but a subgraph has its own. It is the fallback for a ready-made `CallbackManager`. |
| A callback handler that follows runs by id | It forgets a run at its end, and so misses a background task. |
| **Python: one inheritable handler for each root run** | Chosen. It lives as long as any context that has it. |
| TypeScript: the node's ambient config | `AsyncBatchedStore` sends a node's operations from outside the node. It serves the calls that go past that queue. |
| **TypeScript: a view that `AsyncBatchedStore` unwraps** | Chosen. The graph asks for it once a run, and subgraphs inherit it. |

Both winners lean on LangChain's internals, so the tests run real graphs of each shape. An `AsyncBatchedStore` that the application
itself keeps around a `LetheStore` makes all its runs one.

## Get, change, put stripped an item's sources

Carrying ancestors on the `Item` fails, since graphs put a plain dict. A get before each put doubles its cost, and is only the
fallback below floor 3. So the shard keeps them: `keep_sources`. A blind overwrite keeps them too, which errs towards erasing.

That leaves a race: the source is erased between the get and the put, which then makes the item anew. A search does not return
ancestors, so the store cannot name them. `if_sources_epoch` asks instead whether the item is gone and any erase since took a derived
record, which the counts for receipts answer in one seek.

## An erase or a policy on `memories/ana/notes` matched nothing

The stored label is `{owner}`. Translating in the packages would leave out the other clients, and only gateways know templates.

An **erase** names its owner, so the shard can see that a label is that name and that records lie under `{owner}` there. It refuses.
Erasing both spellings would destroy records that a read of the name does not show. Below store floor 3 the leader refuses before it logs.

A **policy** names no owner, and may come before any record, so nothing can tell that it should be refused. It is translated: it also
covers the rows whose `{owner}` label stands for that very name.

## Two names of one owner

A run went by the owner's name, so one that read under the old name of a renamed owner could save under the new one after an erase. No HTTP reply
showed that two names are one owner: a memory carries the name that was asked for, and equal epochs or revisions prove nothing.

| Option | |
|---|---|
| State it as a limit | The first choice. It left a summary of an erased user in the store. |
| Send the first name's epoch with a put to any unread owner | Epochs of different owners are unrelated, so right puts would be refused. |
| Before such a put, check every owner that the run has read | It is not atomic with the put, and would refuse a save to a shared space because one member was erased. |
| Put the owner's place in each read's reply, and ask once for each unread name | A rename can start in mid-run, and give a name that the run has already seen to another owner whom it has read. |
| **The same, but ask before each batch of puts, if the run has read any other owner** | Chosen. A run with one owner pays nothing. |
| Send every place and epoch with the put, for the shard to choose from | One request fewer, and atomic, but it is a new logged form, which does nothing below store floor 3. |

The place is in the nodes' replies at every store version, and in receipts, so nothing new is stored or revealed. The question is a get of
the put's own name, which is refused only where the put would be. A rename could still start and take effect between the two. So the put
now carries the answer as `if_owner_id`, the shard compares it with the place, and on a mismatch the store asks again.

## An erase of a namespace

`if_owner_epoch` let a run save its summary of a namespace that had been erased since, even of `memories`, which is all of a user's items.

| Option | |
|---|---|
| Count every namespace erase | One comparison, but a job that clears `scratch` would fail unrelated runs. |
| On any erase, read the items again | A delete looks the same, and it is not atomic with the put. |
| Scan the evidence since the read | The work has no bound, as above. |
| **`based_on`: the put names what was read, and the shard looks up those namespaces in the index that imports use** | Chosen. Without an erase since the read it costs a comparison for each name. The index is built in bounded entries, from evidence that a restore keeps. |
