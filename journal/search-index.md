# The search index

A search scanned its selection. With a put before each, text took 3.9 ms over 3,000 memories and 98 over 100,000, where PostgreSQL's GIN took 1.25 and 15.5.
Fused took 7.5 and 309 ms, against 4.3 and 68. A listing of the namespaces of 300,000 rows took 490 ms. [The manual](../docs/guide/search.md#speed) has today's figures.

## Who keeps it right

BM25 depends on every live record, so it is not enough to pass the results through the barrier. The index must know exactly who lives.

| Option | Verdict |
|---|---|
| Stored postings, written with each put | Not built. Every owner and replica would pay, and purges, snapshots and re-keys would each gain a case. |
| In memory, told of each write | Not built. One path that forgets to tell gives a wrong answer. |
| **In memory, caught up by each search from its own snapshot** | A revision's content never changes, and death is final. So only new rows and deaths need finding. |

Deaths show in the epoch, the rules, a noted deadline, or a newer row's previous revision. One did not: a record that was replaced by one which has since expired.
Counting the revisions that no row explains would catch it, but any key that is written three times between searches would then cost a scan. So the erase state
notes the last revision that shortened a lifetime. Below store floor 5 it cannot, and every write costs the next search a pass over the rows.
A second was found only in review: an import's expired line deletes its copy, and left no row, epoch or revision. The dead copy kept its place in a page, so a live record was missed.
That deletion now takes a revision and counts as a shortening. The random histories had no imports.

The index is of a selection, not of an owner. A hundred facts beside a million checkpoints cost a hundred, and ranking tests no namespace or filter.
Its contents are never changed in place, so searches rank side by side, and a batch's read on an older snapshot starts from an older version.

## What each step gained

Times are medians through the Go client. Those of single steps are from one node on two cores.

| Step | Before | After |
|---|---|---|
| Index a quarter at each search, not all at once: the longest wait, fused over 100,000 | 1,670 ms | 510 to 780 ms |
| Look up a value's stems together, and a table of its own for terms: making the words of 3,000 | 28 ms | 18 ms |
| Make a listing's index at its first scan: that listing, of 300,000 rows | 507 ms | 156 ms |
| Rank a new filter by the index of none, and pass over unnamed fields: fused over 3,000 | 18 ms | 4.5 ms |
| Prefetch codes 4 KiB ahead, not 1.5: ranking 100,000 embeddings, without a client | 3.9 ms | 3.1 ms |
| Search text without a snapshot of the keys, over 3,000 | 0.67 ms | 0.56 ms; no gain on three nodes |
| And where the request arrives, not in a lane | 0.71 ms without both | 0.35 ms |
| Index words only once eight records wait | 0.61 ms | 0.62 ms, so dropped |

The listing's 490 ms was three scans of 160: its reply lapsed, and the client asked again. For small searches the profile pointed at the snapshot and at the catching up,
but the wait was mostly in waking other threads, which no profile of CPU shows.

Embeddings are rounded after taking out the direction that they share. Otherwise one large dimension, which some models have, would use up the byte and rule out nothing.
Only made-up embeddings have tested that.

## An owner who returns

The second to fifth searches each indexed a quarter, inside their callers' waits. Now a search takes in at most 512 records. One that had to scan more starts a builder,
which takes 512 at a time in the lanes of bulk work, each step from a new snapshot and by the logged time alone. It is the same search with its ranking left out, so it has no way of its own around the barrier.

`compare --case returning` gives the sum of the first five searches of 3,000 memories, in ms. These ran on five cores of a busy machine: the old code once, and the new four times.

| | Before | After | PostgreSQL |
|---|---|---|---|
| Text, 100 ms apart | 48 | 7.6 to 9.4 | 5.4 to 6.5 |
| Embedding | 42 | 13.5 to 15.6 | 15.3 to 18.2 |
| Fused | 86 | 16.8 to 21.6 | 19.7 to 22.5 |
| Text, back to back | 64 | 32 to 60 | 4.8 to 5.4 |
| Embedding | 40 | 26 to 32 | 15.1 to 18.7 |
| Fused | 83 | 68 to 78 | 18.9 to 23.4 |

What is left with a pause is the first scan: 5 to 7 ms for text, which is as long as five of PostgreSQL's searches. Back to back, each search waits for a step and then scans the rest,
so nothing can end before the build has, at about 20 ms for the words. Only stored postings, or a build on several cores, would change that.

The price is a build for an owner who searches only once. The builder takes only free room on the shelf, so such owners displace nobody.

## Left

- The first search is still a scan. A fused one takes two to five times as long as in PostgreSQL, whose index is stored.
- After an erase, a search passes over all rows: 64 ms in place of 8 over 100,000. The evidence names no revision.
- A search by embedding over 3,000 spends about half its time on fetching some fifteen embeddings from Pebble. Over 100,000 it waits for 38 MB of memory.
- The scan stays, since only it takes bounded memory whatever the owner's size. It is also what the tests hold the index against.

## The rules at store version 7

The first search of a **selection**, which is an owner, a namespace and a filter, scans it. The shard's leader then makes an **index** of
it in memory, in the background if it has over 512 memories, and otherwise at the second search. That holds its words, and its embeddings rounded to a byte a dimension. The rounding only says which few embeddings to fetch, so the results are the scan's.
A search with a new filter reads the rows to apply it, and ranks by the index of no filter. A listing of namespaces makes its index at once.

No write touches an index. Each search first brings it to its own snapshot, through the barrier:

| Since the last search | It reads |
|---|---|
| Puts and touches | Their rows |
| Deadlines have come | Those rows |
| An erase, a write that shortened a lifetime, a policy, a phase of a re-key or a split | Every row of the selection, but splits no text and rounds no embedding again |
| A restart, a change of leader, a purge, or ten minutes without a search | Everything, as a first search does |

A brief search by text runs where it arrives. Others take turns by owner. If a result of one is rewritten before it can be sent, the search goes on from its results
and the writes since. It then scores text by the statistics of its first try.
