# A run's guard is one condition in the shard

## The problem

[The first guard](langgraph-runs.md) lived in the two SDKs. Each tracked what a run knew of every item, guessed conditions for a put, and on a refusal read again
and guessed anew, up to 64 times. Each fix added a field to that bookkeeping, twice. Eleven rows of the known issues were about it, five of them wrong answers.
They had two causes. An SDK cannot know that two names are one item, and it knows a source only by its name.

A user's first test found a third: a run that had read nothing was not guarded at all, though its input is the user's data.

## The rule

An erase takes every row that has an ancestor in its scope. So a live row that has lost no ancestor since the revision that was read proves that none was erased.
The row stores that revision. The SDK sends what the run has read and deleted, and the shard matches names by their origins.

| Option | |
|---|---|
| Show ancestors in every search, and echo them | Up to 64 KiB for each hit, on the hottest read. It would not tell a source from a later one of the same name. |
| Refuse a put if the item has changed at all | One `if_revision`. Two runs that update one profile would fail each other. It is what store floor 4 gets. |
| **`sources_from` in the row** | Chosen. It costs a few bytes in a derived row that has been rewritten, and nothing in any other. |

The guard belongs to the request and not to each put, so a batch of 1,000 puts has one list. It is no part of the fingerprint: a refusal of a guard at floor 4 is not logged,
and the older form then goes under the same key.

I first trusted `sources_from <= revision` alone. A restore can bring back an earlier revision than the one that was read, with fewer ancestors, and that passed.
So across a restore only the very revision counts.

**Long lists.** A run that has read 10,000 items and puts each would log 10,000 names 10,000 times. Only a re-key makes the other names matter. So above 1,024 reads the SDK sends those
that it puts and one for each namespace, and says so. A shard that has seen a re-key of rows asks for the whole list. The leader could trim the list before it logs it, but
then the names must not change until the entry applies, which needs a hold.

## The run's start

The shard must tell whether the owner's last erase came after the run began. Clocks may be 500 ms off, a program's by any amount, and any process may pause.

| Option | |
|---|---|
| An epoch, read at the start | The owner is not known until the first call of the store. |
| The start by the program's clock | Wrong by the clocks' distance. A slack of 1 s refuses the run that follows an erase, as in any test or demo. |
| The run's age, in the put | The shard takes the start for later than it was by the put's delay. A put that waits out a failover of 5 s passes over an erase in the run's first 5 s. |
| **The erase's age, in the reply to a read** | Chosen. The SDK compares it with the run's age when the reply arrives. Any delay makes the erase seem later, which only refuses. The epoch of that read then covers the rest. |

It costs a run one get for each owner that it writes to without having read them. A read of an owner who has been erased looks up one more key.

As first built, it had two errors, which I took to be on the safe side. [One was not](#seven-gaps).

- The erase seems later by a reply's way back, while the erase's own reply took about as long. So a run that begins at once after an erase would be refused by chance. The gateway holds that reply
  for 50 ms, and the SDK looks up to eight times.
- A former leader may have stamped the erase with a clock that was 1 s behind. A leader therefore counts such an erase from when it applied it as a follower, by its own clock.
  Without that it counts it as 1 s later, but no later than its own takeover. At first that was the whole rule, with three looks, and the test in which a node dies found a run refused that had begun after the erase.

Eight Python threads each made 100 runs that erased their owner and then put, and 100 that began at once after an erase, on three nodes of one busy machine:

| | Saved after an erase | Refused though it began later |
|---|---|---|
| With no margin | 0 of 800 | 4 of 800 |
| With 20 ms | 0 of 800 | 0 of 800 |
| With 20 ms, while a node and a gateway are killed | 0 of 800 | 1 of 800, at the change of leader |

My first trial erased owners who had just been read. Those erases wait for the reads to lapse, which hid the difference: it refused none of 800 without the margin, and one with it.

For the change of leader, 30 runs began at once after an erase, and put only after a node was killed. Another 30 were erased midway, and none of those ever saved. The margin was 20 ms:

| A new leader counts an erase from | Refused though it began later |
|---|---|
| Its takeover, or 1 s after the stamp | 35 of 90 |
| When it applied it | 32 of 90. I had forgotten that followers learn of a commit only at the next heartbeat. |
| The same, with held appends sent at once | 25 of 300. The follower that had the entry already was sent nothing. |
| **The same, with one more entry logged after the erase** | 1 of 210, by 4 ms. So the margin became 50 ms. |

An erase of a namespace does not count from the start. A run that clears a namespace and fills it again has read nothing of it, and must work.

## Store floor 4

Plain `if_epoch` was the first idea. It counts every delete, so the SDK would have to step past the run's own, and wait for those under way. It also lets a copy of an expired item be saved without its sources.
The conditions of version 3 have neither fault: `if_owner_epoch`, `based_on`, `if_sources_epoch`, and `if_revision` for a derived item, each sent once and never retried.
Plain `if_epoch` remains for a run that has read more than `based_on` can name.

## A batch's reads

After a lapse the store read again, and so showed the batch's own writes. Repeating the request under its key works only where reads and writes went in one request, and a listing of namespaces never does.
So a read after the writes may only confirm: it is handed on if it shows what it showed before. If its first reply was lost, it is handed on if no write can have reached it.

## LangMem

Its manager puts a merge into one item and deletes the other. If the first is derived from the second, that delete took both. The store now sends the deletes in one batch
between a touch of each merged item that is derived, which proves it unchanged, and a put of it with the same ancestors. It does so for every derived one, since names cannot tell which the deletes reach.

## A runnable that LangChain does not trace

| Option | |
|---|---|
| Wrap the methods of each subclass of `Runnable` | It broke generator functions and the order of mixins, and made all the jobs of a worker one run. The tests of those three remain. |
| Look for such a method on the call stack | Not built. It misses threads, `gather` and all of TypeScript, and still takes a loop over many users for one run. |

Either way the store would guess whether two calls are one piece of work, and a wrong guess refuses a returning user for ever. So this is [a stated limit](../docs/reference/promises.md#what-the-store-cannot-know).

## What it gained

The former Python tests were run once against the new store, as an independent check. At floor 5, nine tests of open bugs got the right answer or the rule's refusal.
Those that failed otherwise did so by a refusal of the new rule, by counting requests, or by waiting for a retry that no longer happens.
The released Python package passed its own tests of runs against the new binary at floor 5, without those for floor 2 and one large matrix: 172, and 18 that are expected to fail.

`TestNoRunBringsBackWhatWentWithASource` follows content through 12,000 random steps, and knows nothing of the rule. It catches two of the four bugs that are planted here; the others have stories.

`go test ./internal/store/shard -run '^$' -bench Guard` times a put whose guard has missed a delete, so that every read is looked up. One run on a busy AMD EPYC machine:

| Reads | No re-key | One open |
|---|---|---|
| 0 | 0.04 ms | 0.03 ms |
| 20 | 0.06 ms | 0.14 ms |
| 1,000 | 1.7 ms | 5.2 ms |
| 8,000 | 14 ms | 44 ms |

That work is on the node's loop, so the limit is 8,192 reads and not the 16,384 that I began with.

## Seven gaps

Real graphs on the real binaries found seven ways to save what was erased. Each was reproduced before it was fixed.

| The way | The cause | The rule now |
|---|---|---|
| The clocks step ahead by 1 s after an owner's erase, which the fault model allows | Only a former leader's stamp was doubted, though a leader's own agreed time moves too | Every node notes by its elapsed clock when it applied an owner's erase. Without a note, the stamp counts as 1.2 s later. |
| The erase comes while a Python graph loads its checkpoint | The run began at its first node | It begins at `on_chain_start` |
| Or while an input waits its turn in `batch` | Likewise | All inputs begin at the call |
| A run reads with one key, and puts with one that cannot read | That put had no guard | It tries the guard of each owner that the run knows, and the shard refuses the wrong ones |
| A search, a get, a change of sources, a search, another change | Only an item's first hit was kept, and the get vouched for that | A hit of a derived item counts at each revision |
| A source is erased just after LangMem's deletes, or the run had got the merged item before | The run took the item for its own delete, and its read afterwards found nothing, or was dropped as a repeat | The batch's own result is noted as the read |
| An item goes with its source, and a re-key gives its name to another | The guard's names were resolved at the put | Reads and deletes carry an `era`, and a name that a later re-key has given out is refused |

The suspected story, of a second re-key that takes a name which the first has retired, cannot be told: the control group refuses that re-key. The era also shows that no re-key was open during a run,
so a cluster that has once re-keyed no longer limits every run to 8,192 reads.

Sixteen Python threads ran graphs for 60 s on three nodes, while each clock stepped between 500 ms behind and ahead, a node was killed every 8 s, and shards split:

| | Saved after an erase | Refused, though it began after another process's erase | Or after its own process's |
|---|---|---|---|
| By stamps | 13 of 239 | 20 of 233 | 26 of 226 |
| By elapsed clocks | 0 of 219 | 0 of 245 | 0 of 243 |

**No margin rules out a false refusal,** since a reply may be slower than any. But the order of an erase and a run in one process needs no clock. So the clients keep the epochs of their latest erases of owners,
and a run that is still in doubt sends the last that it began with. That is the case of tests and demos, and of the fault test, which now depends on no delay.

| What callers pay | Medians, on one busy machine | Could it go? |
|---|---|---|
| The 50 ms after an owner's erase | 55 ms, or 7 ms without | Without it, 1 of 213 runs that followed another process's erase at once was refused; with it, 0 of 203. Owners are seldom erased, so it stays. From store floor 7 it counts from the erase, so it overlaps the wait for earlier replies: the node tells how long it held its answer. The time since the call began would not do, since a slow commit would use the margin up. |
| The get before a run's first put to an unread owner | 3.8 ms for a run with one put, and 2.0 ms for a put outside any run | A first put could go with `if_owner_epoch=0` instead. That adds a logged refusal for each returning user, and a second path, to save 2 ms beside a model's seconds. Not built. |

## The rules at store version 7

To follow runs, importing the store wraps some methods:

| In | It wraps |
|---|---|
| Python | The callback managers' `get_child` and their events, a runnable's `batch` and `astream_events`, a retriever's `invoke`, the calls of a passthrough and of a `RunnableWithMessageHistory`, `Thread.start`, `ThreadPoolExecutor.submit` and `Future.add_done_callback`. It wraps a graph's streams too, and `LetheSaver` wraps its updates and reads of state. If LangMem is installed, it imports that, and wraps the calls of its manager and executor. If gevent is installed, it imports that, and adds a spawn callback. |
| TypeScript | The `run` of LangChain's `AsyncLocalStorage`, its callback manager's events, its runnables' `invoke`, `batch` and `transform`, and a binding's streams, in both the ES and the CommonJS build. It wraps a graph's streams, updates and reads of state too. It loads `langchain` if installed, and wraps its agents' calls. In a bundle, load LangChain and the store in the same way, and call an agent from a `RunnableLambda`. |

It refuses where it cannot tell:

| Case | The put gets | What works |
|---|---|---|
| The run has read over 8,192 items of one owner, or fewer after many re-keys, and a re-key of namespaces or keys has been open meanwhile | `TooLargeError` | Shorter runs |
| It puts an item that it has deleted over 8,192 times. Or it has read and deleted the item, and others have made about 32,000 erases of that owner since the read. | `TooLargeError` | Shorter runs |
| It has read in over 8,192 namespaces of one owner | `TooLargeError` | Shorter runs |
| An item that it read, or a source of that, has gone, and a re-key has since given the name to another | `StaleEpochError` | The next run |
| It knows a derived item only from a search, deletes it and puts it afresh, and since the search the owner has had an erase that is not the run's delete of an item | `StaleEpochError` | A `get` of the item before its delete |
| It reads an item, deletes it and puts it afresh, and between the read and the delete another's erase took a derived item of that owner | `StaleEpochError` | The delete and the put in one batch |
| Its key may write but not read, the run has not read the owner with another key, and they have ever been erased | `StaleEpochError` | A key that may read |
| It began just after an erase of the owner or of its conversation that another process made, and eight gets in a row left the order in doubt | `StaleEpochError` | The next run |

### Derived items

A put keeps the sources that another client gave the item, so a changed item still goes with them. To start it afresh, delete it first. That does not help once another has erased a source since the run read the item.

| Since the run read a derived item | Its put |
|---|---|
| The item has kept all its sources, whoever has changed it | Saves it with them |
| It has lost a source, and the run had got it under the name that it puts | Saves it with the sources that were read and the present ones, unless one of those that were read has been erased, even by the put's own batch |
| It has lost a source, and the run knew it only from a search, which shows no sources, or by its other name | Raises `StaleEpochError`. A new run can put it. |
| It has gone with a source, expired or been deleted by another, even if it has been saved anew and the run has read that | Raises `StaleEpochError` |

A plain item that has expired may be put back, unless an erase since took a derived item: it may then have gone with a source.

Each derived row knows the revision since which it has lost no ancestor. An erase takes every row that has an ancestor in its scope. So if the memory is live, and that revision is no later than the one that was read,
none of the ancestors that were read has been erased. The put then applies, and keeps the memory's ancestors. Otherwise:

| The memory | The put |
|---|---|
| Has gone, or been saved anew | Gets `stale_epoch`. If it was plain when it was read, that takes an erase since then: of its own key, or one that took a derived memory. |
| Has lost an ancestor, and the guard names those that were read | Gets them back, or gets `stale_epoch` if an erase has covered one since |
| Has lost an ancestor, and the guard names none | Gets `stale_epoch` |

| `deletes`, each with the `epoch` and `era` of its reply | Never by itself. The put of that memory starts it afresh, without the sources that were read. An erase earlier in the batch counts too. From store floor 7 a delete excuses only itself: every erase that is not listed counts as another's, and fails the put if it was of that memory or of a source that was read. So list each delete. If a `derived` read has no `ancestors`, any such erase may have been of a source, and fails the put, unless the batch itself deletes the memory with all its sources still in place. An erase that took any derived memory between the read and the delete fails the put too, unless the batch itself deletes the very memory that was read. |

| The run itself deletes a thread from outside it, as a scratch thread or to start over | The graphs that had begun there fail, with all that they call. The rest of the run goes on with what it holds, until another deletes the thread too, and a graph that it calls there later starts empty. It fails if another had deleted the thread since the run read it, which takes one more get if the owner has had another erase meanwhile. The delete by another input of a `batch` counts as another run's. |
