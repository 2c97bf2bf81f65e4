# Storing owners, not rows

**Problem.** A cold turn took 7 to 13 reads of the disk, and a put wrote about nine keys on every replica and looked up three. A cache of heads
in memory (`86f2966`) made hot reads quick, and did nothing for either. [How rows are stored](../docs/internals/rows.md) has the result.

## The study

A prototype of storage alone compared layouts: the leader's reads and three replicas' puts over a simulated day, on 6,000 owners and 2.1 million rows.
Hot is Zipf and cached. Cold is uniform, with direct reads and a ninth of the data in memory. It had no concurrency and little recovery.

| Design | µs a put, hot / cold | µs a turn, hot / cold | Disk reads a cold turn | Write amplification |
|---|---|---|---|---|
| Version 2's keys, imitated | 33 / 63 | 161 / 824 | 13.4 | 20 |
| One key a row | 7 / 12 | 45 / 394 | 6.9 | 8 |
| Pages by Pebble's `Merge` | 5 / 9 | 40 / 364 | 6.8 | 8 |
| Heads and pages by `Set` | 11 / 11 | 60 / 148 | 2.4 | 19 |
| Heads and pages, ingested | 7 / 6 | 38 / 135 | 2.5 | 6 |
| The same, a small owner whole in its head | 10 / 9 | 49 / 104 | 1.1 | 15 |
| Segment files of our own | 3 / 3 | 26 / 78 | 2.1 | 6 |

It advised heads and pages in Pebble. That was built first (`b29dbdf`), and [lost to segments](segments.md) in the running cluster.

## What the prototype left open

| Question | Chosen | Why not the other |
|---|---|---|
| What makes tails durable? | A log of effects, in the commit log | Replaying Raft entries would write each row once less. But heads are written at different indexes, so a replayed erase or condition would meet newer state. |
| Is the layout replicated? | No. Only which rows are packed is. | Every node would have to write back at the same entry, whatever its memory and disk. |
| What if tails are a thousandth of the data? | A recent value between tail and head | A round would rewrite a head of 60 KB for one or two puts. Deltas under separate keys cost a read for each. |
| Pages by namespace, or by revision? | By revision, with the newest of each namespace kept in the head | Sweeps, migrations and searches go by revision, and an owner may have 2,000 namespaces. |
| A million names | An index in parts, with the latest changes in the head. Adding and removing are the same change. | A key for each name is what the layout was to be rid of. A filter for each group of pages gives five false reads at that size. |
| Expiry | A plain row lapses by logged time | A sweep reads each row on three replicas to delete it. A row whose deadline is a policy's cannot lapse, since the policy may be lifted first. |
| Conversion | A pass of sweeps, with its cursor in each erase state | A conversion of each node's own would need hashes that hide the old indexes, and two layouts that answer alike at every row. |
| A put without a read | The leader says that the name is new (`dfcdd83`) | A filter of names grows with records. Applying the leader's result makes followers trust it; a hint can be ignored, and so checked. |
| The cache | Stored values, which never change | The heads in memory followed each write and replayed commits over loads, in 1,150 lines. They are gone. Until its conversion a cluster has only Pebble's cache. |

The sizes (pages of 16 KiB, 24 rows a namespace, a fold at a third of the head) are estimates. Pages of 8 KiB read 64 KB a cold turn in place of 74, in as many reads.

**A wrong guess.** Once values no longer moved, an entry that is evaluated off the loop seemed to need no snapshot. But its tail and its root must be of one
moment, and a batch's keys may be older than its tail. The test of drafts caught that before it was committed.

## The rules in store version 7

| Tier | Where | Holds |
|---|---|---|
| **Tail** | In memory, and in a log | The owner's writes and deletes since its last write-back |
| **Recent** | One value, of up to 16 KiB or a third of the head, and a few [links](../docs/internals/rows.md#write-back) | Those since its last fold |
| **Head** | One value | All other rows of an owner with up to 112 KiB. Of a larger one, the newest 24 of each namespace within 96 KiB, a table of its pages, and their index. |
| **Pages** | Values of up to 16 KiB | The rest, by namespace and revision |

From store floor 7, a namespace's pages stand on a **shelf** of their own, so a list or a re-key opens no other's. Past 20 shelves, or 8 under one first label, a namespace shares that label's shelf.
Older pages stay mixed until a re-key rewrites them. [The journal](shelves.md) has the reasons.

The index leads from the hash of a name or a namespace to its pages. Beyond 8,192 entries it is stored in parts, and the head has only the latest changes.

The values lie in **segments**: files named `rows-*.seg`, which grow only at their end. Each value has a checksum, and none is compressed.
One small key in Pebble, the owner's **root**, leads to its recent value and its head, and says how many of its bytes lie in which segment.

A query opens a tier or a page only once that may hold its next row. From its third page in a row it reads up to 32 ahead, as a pass does with owners' heads.

### Commits and readers

Shards commit side by side. A commit locks only the 32nds of the places in which its owners lie, and the log for the time of one append.

| Reader | Sees | Keeps |
|---|---|---|
| A snapshot | The store as it was when it began | The segments that its owners had then |
| A batch | Each owner's tail, and then its latest root. Only its own shard changes those rows, and a write-back between the two leaves rows in both. | Every segment that a root leaves while it is open, also one that began later |
| A job's batch, or one that reads ahead for it | The same, until the job commits or is called off. From then on it finds nothing. | The same |

A reader fills a [directory](../docs/internals/rows.md#the-cache) only if no commit has changed that key since before its read.

### Write-back

A **write-back** merges an owner's tail into its recent value. Once that is large enough it is **folded** into the head, and what the head has no room
for goes into pages. One job of about 512 KiB runs at a time. It reads 32 owners at once and appends, off the node's loop, and then commits the new roots as one batch.
While write-back is behind and the disk has 4 GiB to spare, four goroutines share a job of four times that size.

From store floor 7, new rows that lapse are stored apart, in **links**. The root lists those with their deadlines, and drops them unread once these have passed, so expiry leaves the head alone.
A query reads every link. So an owner has at most 3, with 64 KiB, on a node that may well lead it, and 24, with 160 KiB, elsewhere. Past that count the newest are joined, and past those bytes all are folded.
[The journal](links-apart.md) has the reasons.

| What is written back | When |
|---|---|
| One owner | Its tail has 512 KiB, or a re-key has passed its last row. |
| All owners, in order | The tails together are over their budget, or their log is twice that. The log is trimmed behind this round. |
| Owners whose rows have all lapsed, as far as they ever do | Every ten minutes, or more seldom if looking takes over 3 s |
| Owners with any lapsed, deleted or replaced row | In a [purge](../docs/reference/purge.md#how-it-works) |
