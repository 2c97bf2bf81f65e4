# The raise to floor 6 cut threads off from their older records

**How it showed.** A tester of the fixes to threads had the release re-key `notes`, `{id}` to `talks`, `note:{id}`, and put two messages into `talks/trip`. They moved together.
After the raise a third put was accepted, and the first two kept their old deadline. The same followed a re-key of `messages`, `{t}:{n}` to `talks/{t}`. Without a re-key all three moved.

**Cause.** [The fix](../threads-in-version-6.md) gave such a put another lifetime than the release had, and left the older rows in theirs, or gave each its own.

**Fix.** The pass after the raise finds the `expires_with` from which the release got a row's lifetime, and moves the row into that thread (`barrier/regroup.go`). A restore runs the pass too, if a re-key had key patterns.
A row joins if the thread is new, has the same deadline, or was prolonged since the pass began. Its old revision can lower the lifetime's first, which would revive ended rows in between.
So the pass deletes or lists each row of a thread that it meets, and no row joins across a listed one.

**Cost.** After a re-key with key patterns, the pass writes a key for each row of a thread. Nothing was timed.

**Still open.** The parts of a split thread have two deadlines, and stay apart. So do the threads of `chats/{t}` once that has gone to `messages`, `{t}:{n}`. These ways were weighed, and not built:

| Option | Why not |
|---|---|
| Join them under the deadline that was given last | They may be two threads that a re-key gave one name. The raise would then end or prolong one of them, without any write. |
| Each put also moves the lifetime that the release would have given it | That can be another namespace's sound thread, which merges them again. |

**Tests.** `shard.TestAPutAfterTheRaiseStillMovesItsWholeThread` and the others in its file. `TestAPutAfterTheRaiseProlongsEachPartOfASplitThread` is expected to fail.
