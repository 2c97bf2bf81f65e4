# Re-keys and edited imports split and merged threads

**How it showed.** Testers of re-keys, of imports and of the others' leads found five cases, none with a fault. After `messages`, `{t}:{n}` went to `threads/{t}`, a put of 1 s ended
another thread that was kept until erased. After a re-key of `chats/{t}/messages`, a thread's older messages expired alone. After the runbook's re-key, `note:1` and `summary` had two lifetimes
under one `expires_with`. An export named several lifetimes alike, so its import merged them. A copy by an edited file shared the original's lifetime.

**Cause.** A lifetime is a namespace, but the log finds it by mapping that namespace back together with the record's key. Nothing held a line's `expires_with` to its namespace.

**Fix.** `rekey.Threads` gives each lifetime at most one name, whatever the keys. A record is in its thread if a put of it with that name would join that lifetime.
That one test refuses puts and lines at the leader, counts collisions in a re-key's check, and decides whether a get or an export shows `expires_with`. No logged entry applies otherwise.

Two ways round it had to be closed. A put waits while a migration's order is in the log. And since a logged batch of the check does not look at threads,
the leader looks at all remaining rows before it logs the first.

**What was considered.**

| Option | Why not |
|---|---|
| Lifetimes follow only re-keys without key patterns | The runbook's re-key would collide with every thread in `notes`. |
| Lifetimes follow every re-key of namespaces | Moving the `pref:` keys out of all namespaces would stop all threads. |
| The leader rewrites `expires_with` | Some origins cannot be reached by any name, and an older leader would choose otherwise. |
| An import drops a wrong `expires_with` | The copy's next put would begin another thread, in silence. |

**Cost.** Some puts that were sound get `conflict`, such as a thread of other keys in the runbook's `episodic/v2`. A check that meets a dead row reads the rest of its shard twice. Neither was timed.
[Store version 6](../threads-in-version-6.md) ends both costs, and parts the threads that are stored as merged.

**Tests.** `shard.TestNoHistoryOfReKeysSplitsOrMergesAThread` and the others in its file, and `write.TestAPutIntoAThreadIsJudgedByTheReKeyAheadOfIt`.
