# Threads: one lifetime, key order and checks

## The problem

A trial checkpointer on store version 4 passed LangGraph's conformance suite, and showed three gaps. Each record had its own
deadline, so a long conversation lost its first messages while its last lived. It touched the parent to prove that it was still
there, which copied it and moved it to the head of the list. And it sorted a whole thread in the client to find the one before.

## One lifetime

| Option | Why not, or why |
|---|---|
| Touch every record at each step | Work grows with the thread. |
| The newest row's deadline counts for all | Deleting that row changes the deadline, and leaves no evidence. |
| An anchor record, which the others name | It shows in lists and exports, gets a new revision at each put, and a re-key of keys renames it. |
| **A key beside the rows, read as a row is decoded** | Chosen. |

What made it small was to see a put as a *renewal of all the others*. Policies, exports, imports, backups and rollbacks already
know renewed rows, so none of their rules changed. The lifetime is named by its origin, as ancestors are, so re-keys need nothing.

Three things did not come free:

- **A policy could be undone.** It counts from the last renewal, and a plain row is renewed only while alive. A shared one is renewed
  by any put, also after a policy had hidden it. The first idea was to end the thread whenever a policy *might* cover a part. That loses
  data for a policy on an empty namespace below it. The lifetime now keeps, for each policy, the last pause in which that ran out.
- **A shortened thread would be swept late,** since its rows are filed under their old deadlines. Reviewing the owner at each shortening lets a
  caller with two lifetimes keep a shard from ever being clean. So the lifetime gets one entry in the expiry index.
- **A restore must follow a record into a thread.** A plain record in the backup may have joined one that was then shortened. Joining leaves a note.

The simulator failed 21 of the first 78 seeds. The sweep of a lifetime deleted rows whose entries the open scan of the same bucket still held.
The package's tests had missed that, since their threads never came due together with a row.

A second test gave each record a plain twin, touched at each of the thread's puts, and compared the two through policies, re-keys and restores.
They parted in 6 of 1,500 seeds. With two cases of imports, that showed three holes in the evidence:

| The evidence went by | So | Now |
|---|---|---|
| The shared deadline after the replaced row had left | A thread of one row was shortened without a note. A restore took the row out of its thread, and missed later shortenings. | The replaced row's deadline counts. |
| The deadline that a put asked for | An older line joined a shorter lifetime, and a restore revived what it had replaced. | The deadline that it got counts. |
| Each name's last line | A file's first line moves the thread, and the rest are unchanged. An older file then revived those. | The lifetime keeps the time of its latest line. |

## Key order

No key on disk may hold a name, and rows lie by revision.

| Option | Why not, or why |
|---|---|
| A sorted index in the leader's memory | Such things are kept for a minute, and people answer more slowly. Most turns would scan. |
| Each row stores the highest key so far | An erased key would live on in its neighbours. |
| A flag for "highest so far" | One key out of order, a restore or a re-key breaks the chain for good. |
| **Each row stores how far back it is the highest** | Chosen. It holds no name, is right after any delete, and mends itself by 63 rows a put. |

Only puts with `expires_with` pay for that look, so plain puts are as they were. The latest of 640 records takes 3 rows, where a scan takes 640.
The price is that lists by key of plain records scan their namespace.

## Checks

A touch could serve, but it makes a revision and moves the deadline. A read in the batch cannot, since reads run off the log, after the writes.
So a check is a write that changes nothing.

## How a lifetime is stored in store version 7

The row of a [thread](../docs/guide/threads.md) names its lifetime by what `expires_with` was called before the [re-keys that carry lifetimes](../docs/guide/threads.md#re-keys). One that begins where another was carried away also has that re-key's number. The lifetime has one key, with its deadline, its last renewal,
its first revision and the number of its rows. A row takes its deadline and its renewal from there as it is decoded. So the barrier, migrations, exports and backups
see an ordinary row, which each put of another has renewed.

| Case | Rule |
|---|---|
| A put after the deadline | Begins the lifetime anew at its own revision. Rows below that are dead. |
| A put after a policy has run out | Notes that pause, by which the barrier goes on hiding the older rows that the policy covers |
| A row comes due, and lives | It is filed anew in the expiry index, so once a lifetime at most. |
| The lifetime is shortened | It gets an entry of its own in that index, whose sweep deletes its rows. The index of descendants lists those under the lifetime. If it began below store floor 6, the sweep reads all the owner's rows, once for all such threads that have ended. |
| A row of store version 5 is [in doubt](../docs/operate/upgrading-old-data.md#mending-threads) | It gets a lifetime to itself, whose name marks the doubt. The index of descendants lists all such rows of an owner. |
| Its last row is deleted | So is its key. |

Each such row also has a **lead**: how many revisions back its key is the highest of its namespace. A list by key jumps over those once it has enough higher ones.
After a re-key or a restore, each put extends the leads by 63 rows, up to 4 MiB for each request. Where leads do not help, the leader keeps the revisions in the order of their keys, beside its search indexes.
