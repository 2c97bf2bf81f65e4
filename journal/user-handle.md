# A handle holds its reads by one epoch

## The problem

Only a LangGraph run could not undo an erase. A closing stops all late writes, but a clearing or the erase of a namespace or a key leaves the owner open, and every framework saves after its model has answered.

A run's guard did not do for a handle, for two reasons. It refuses a put of an erased key, but not an answer that quotes that key and is saved elsewhere. And it lists its reads in each put: a thread of n messages would send n names with each append, and end at 8,192.

## The options

| Option | |
|---|---|
| List every read, and teach the shard to refuse any put after the erase of one | Not built. It costs the square of a thread's length, and needs a new store floor. |
| A `Check` for each read | Not built. It has the same cost, ends at 1,000, and takes an expiry for an erase. |
| Plain `if_epoch` | One number, but a pop in one conversation would fail a turn in another. |
| Guard only a thread's namespace, as `ca2e42d8` did | It misses the erase of a message or of a memory, and a clearing before the first read. |
| **`if_epoch`, and look only when it fails** | Chosen |

The handle notes each record that it reads or saves, and the last epoch at which none of them was erased. A put names that epoch. Erases are rare, so as a rule that is all: a turn is one read and one write, and the append of a short message has under 1,200 bytes in a thread of 900.

After an erase, one list of revisions shows which records are as they were. For each of the others it asks for the last erase of that name, which tells an erase from a rewrite or an expiry. Both questions existed, so it works at store floor 6 too.
An erase of a source leaves no such trace, so a derived record that has gone counts as erased. The run's guard still does the rest: the owner's erase since the start, and the sources of a changed copy.

I first refused if any erase of a name was another's. A random test of three handles found a needless refusal: the handle had erased the record itself, and another erased the same name later. So only the first erase after a read counted.

That was wrong, as a review showed. A compaction reads a thread, clears it and appends a summary. If the user cleared the thread just before the append, the summary brought it back. A merge of facts did the same.
Now an own erase excuses only itself, as in a run, and the handle keeps the names that it has erased.

The review also gave a plain memory a source after the read, and erased that source. The handle took the memory's going for an expiry. Now a memory that has gone counts as erased, unless it was only rewritten.
Before its own erase of such a memory the handle catches up, since nothing would tell afterwards. A thread's records are exempt, since nobody gives them sources.
Comparing the memory's deadline with the client's clock would spare an expiry, but rests on two clocks, and on nobody having changed the deadline.

The check asks once for each name that has gone. After 18,000 held messages had expired and another's erase came, the next append took 8.5 s on two busy cores.
Evidence is kept by hashes of names, so no one question can cover a namespace's keys. The handle now asks about at most 200 records that have vanished, and beyond that takes them for erased.
The names that it has erased itself do not count, since a refusal there would lose a compaction's summary.

## The list of threads

It was first a record in a namespace of its own, derived from the head, so that a page cost only its own threads. But a touch of the thread did not reach that record.
A thread that was lengthened left the list early, and one that was shortened stayed in it after it had ended.
Now the list reads all heads by their key, and sorts them. An append has one put less. The list costs the user's number of threads: on three busy cores, 1 ms for 20, 5 ms for 200 and 57 ms for 2,000, of 20 messages each.
The first list after writing them took 2, 81 and 1,467 ms, which I did not trace.
