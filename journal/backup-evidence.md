# Restoring without reviving

A backup is from before the erases that matter, and the cluster that knew of them is gone. So the target must hold
evidence, and a restore must be able to show that it has all of it.

## What goes to the target

| Option | Why not |
|---|---|
| Ship the Raft log, and replay it | Simplest to prove, and loses no write. But every put would wait for the target or leave an unprovable tail, and the log holds content, so retention would have to cover it. |
| Rewrite each backup at each erase | An erase costs a chunk's rewrite in every backup kept, and a crash half way leaves no proof. |
| **A numbered journal of what hides rows, per shard** | Chosen. Only erases, shortened deadlines and changes of rules wait. It holds hashes alone. |

These were argued, not built.

A hole in the numbers shows a lost object, but not a lost last one. So each shipment is followed by a mark of its end. A single mark that
is overwritten could be moved back by a former leader's late write, so marks are named by their number, and older ones are deleted.

A shortened deadline is noted by name, not by revision: the row in the backup may be several overwrites older than the one that was
shortened.

## Judging a row

Erase evidence is hashes of names, and names change hands: a namespace that one re-key retires, a later one may claim. Holding a row
against all evidence under its final aliases would miss some erases and invent others. So a row is walked through the eras
between changes of rules, with the names and policies of each. Within an era the barrier and the rollback's dossier do the judging.

## Who does the work

One `lethe backup` process that pulls every row is simpler, but 12 billion records do not go through one process, and nothing would
enforce the retention when it is not run. So leaders write and load their own ranges, and the control group keeps the schedule.

A restored cluster must keep the old key for places: of an erased owner only the place is known, and its epoch must not fall. It keeps its own key
for its identity, so that survivors of the old cluster stay strangers.

## What was wrong at first

| Guess | What showed it | Now |
|---|---|---|
| A split's note can name the child's journal, which the child then starts. | The simulator restores just after confirmations. In 300 seeds, dozens refused a sound backup: the cluster was lost between the parent's shipment and the child's first. | The parent writes the child's empty mark first. |
| A pulse that is 6 s old shows that the cluster is gone. | A test restored over a live cluster whose target had just come back from an outage. | A restore listens for 6 s itself, and its safety rests on [a claim](backup-fencing.md). |
| A restored cluster is simply a new one. | Its export differed from the original's in `origin`. An old export would have revived what a policy had ended. | Origins go by the key for places. |
| Listing by prefix is enough. | Arithmetic: 12 billion records are millions of chunks. | Listing by folder |
| A folder goes with its last object. | SeaweedFS went on listing deleted backups. | The S3 target looks inside. |
