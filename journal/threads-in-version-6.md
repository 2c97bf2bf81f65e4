# One lifetime for each thread

**Problem.** Store version 5 finds a put's lifetime by mapping `expires_with` back together with the record's key, which [split and merged threads](bugs/re-keys-split-and-merged-threads.md).
Its leaders can only refuse such puts, among them a key without `note:` after the runbook's re-key. Their check also misses a re-key that waits in the log, and the logged batches of a re-key's check.

**Decision.** From store floor 6 a lifetime goes by `expires_with` alone (`rekey/threads.go`).

- The namespace is walked back through the re-keys that carry lifetimes, without any key. Every put that a leader of floor 5 accepts gets the origin that it had, so no sound thread is converted.
- If the walk meets a re-key that carried this name away, a new lifetime has begun there. Its origin has a last label with that stage, which is not UTF-8.
- The log applies the refusals that are left, and the logged check counts collisions of threads and of owners' parts. So a check no longer reads its shard twice.
- A pass that the fence begins [brings older records into their threads](bugs/raise-cut-threads-from-their-older-records.md). One that is left in another thread's lifetime gets its present deadline as its own: by that pass, by a touch or a renewal before that, or as a restore loads it.

**Wrong guesses.**

| Plan | Why it changed |
|---|---|
| Accept every put | After `chats` has gone to `chats/v2`, a put there that still names `chats` would begin a new thread, and the older messages would expire alone. It stays refused. |
| Take every record that is not in its thread out of its lifetime | A thread that was only split, or has lost its name, lives on by touches of its last record. Only a lifetime that may be merged is left. |
| A touch is enough to part merged threads | A put into the original still ended an edited copy. That took the pass. |
| The review after a change of policy can be that pass | Purges wait for a review, and on cramped disks it stops all sweeps. |
| A flag that overrides the check of owners' parts | It is a feature, and was not built. |

**Cost.** The raise to floor 6 reads every row once, in the background. Until that reaches a merged record, a put into the namespace that its lifetime is named after still moves it.
Once any re-key has moved a part of a key into a label, all records outside their threads count as merged. Split threads are not joined, since nothing says which deadline is meant. Nothing was timed.

**Tests.** `shard.TestNoHistoryOfReKeysSplitsOrMergesAThread` has 200 seeded histories of four re-keys, each committed, rolled back or refused. Half stay at floor 5. The others reach floor 6 before, within or between re-keys,
then write without a leader's check, and demand that puts are accepted while no re-key is under way.
