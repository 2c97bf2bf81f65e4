# Continuous backups

A restore lacked every write since its backup, which is a day by default. The aim was to lose at most 2 s, for at most 5% of
the main job's CPU, and to restore until a time without undoing any erase.

## What to send

Only the last of these was built. The others were dropped on paper, so they have no figures.

| Option | Verdict |
|---|---|
| The Raft logs | A restore would apply old entries by old rules, in other shards, and so store erased content again. A dead target would hold logs on disk. |
| A snapshot each second, and the rows that changed in it | The first plan. It cannot restore until a time: a record that is written twice in one second leaves only its last value, which also splits the first batch. It also misses the put that kept a thread alive, if that row has gone by the snapshot. |
| The results of each entry, recorded as it applies | Exact, and reads nothing. There are four kinds: a record, the end of a revision, a touch or renewal, and the move of a shared lifetime. Only the first has content. |

Every replica records, so a new leader goes on where the last stopped. The changes travel with the immutable `State`, since a
run may be evaluated twice or called off. A shared buffer would have had to undo those.

An increment is sent only once the evidence before it has arrived. So it needs neither rules nor a position in the journal: its
logged time says where each record's proof begins. Without that wait a row could be restored at an epoch that its owner had not reached, and outlive the next erase.

## Gaps

A scan of the shard for newer rows would mend a gap for less than a backup does. But it cannot tell which rows were replaced, so the restore would
have to match names across re-keys. One rule is simpler: a gap starts a backup. That is dear, so three things make it rare.

- The log says when a shard has nothing unsent, so a restart at rest leaves no gap.
- A leader that has restarted asks its followers to send what it lacks.
- When memory is short, followers' backlogs go first.

A backup of only the shards with a gap would be the next step for a large cluster.

## The restore

Sorting a day's changes by owner takes either their size in memory, or many passes. Reading them newest first, and the backup last,
takes neither: each record is met after all that happened to it, so it is proven and loaded at once.

A node's parcel holds all its shards, and objects are read whole. Each new shard would read all of them. So the node sorts its parcels
into bundles by range, and a restore finds those by their names. That writes each byte twice. Sections are compressed once, and copied after that.

## Figures

[The manual](../docs/backup.md#figures) has them. On a shared machine the cost was lost in the noise: at 1,000 turns a second the nodes used 4.1 to 4.2 CPU-seconds
in 10 s with increments, and 4.3 to 4.9 without. The client's CPU swung alike, so it served as a ruler: the nodes used 0.80 to 0.81 of it with, and 0.78 to 0.79 without.
At 6,000 turns a second they used 16.3 to 17.5 with, and 15.5 to 17.0 without.

Four alternating pairs on a quiet machine gave medians of 982 turns per CPU-second with increments, and 997 without, within each other's range.
By the same ruler the nodes used 0.79 to 0.82 and 0.76 to 0.78. So the cost is about 5% of the nodes' CPU, and 2% of the main job's. No run was long enough to bundle.

## Wrong guesses

- A restore took a bundle's name for its content. The simulator found the placeholder of an unfinished one in 2 of its first 200 seeds.
- A thread's pause was recorded only if the shard knew a policy that had run out in it. But a shard forgets an ended policy once it has swept, and a later put
  then renewed the hidden rows in a restore. About one random history in 300 showed it. Every pause is now recorded, and the restore judges it.
- The control group's leader dropped what shards reported during the first backup. So a long one ended with a false alarm.
- Idle shards were to write a mark now and then, so that a restore could tell them from lost ones. That costs a request a second for ever.
  Their word goes to the control group's leader instead, unlogged, and the target alone cannot tell.
