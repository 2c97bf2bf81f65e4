# The raise to floor 6 cut threads off from their older records

**How it showed.** A tester of the fixes to threads had the release re-key `notes`, `{id}` to `talks`, `note:{id}`, and put two messages into `talks/trip`. They moved together.
After the raise a third put was accepted, and the first two kept their old deadline. The same followed a re-key of `messages`, `{t}:{n}` to `talks/{t}`. Without a re-key all three moved.

**Cause.** [The fix](../threads-in-version-6.md) gave such a put another lifetime than the release had, and left the older rows in theirs, or gave each its own.

**Fix.** The pass after the raise finds the `expires_with` from which the release got a row's lifetime, and moves the row into that thread (`barrier/legacy_regroup.go`). A restore runs the pass too, if a re-key had key patterns.
A row joins if the thread is new, has the same deadline, or was prolonged since the pass began. Its old revision can lower the lifetime's first, which would revive ended rows in between.
So the pass deletes or lists each row of a thread that it meets, and no row joins across a listed one.

**Cost.** After a re-key with key patterns, the pass writes a key for each row of a thread. Nothing was timed.

**Split threads.** The parts of a split thread have two deadlines, and stayed apart. So did the threads of `chats/{t}` once that has gone to `messages`, `{t}:{n}`. These ways were weighed, and not built:

| Option | Why not |
|---|---|
| Join them under the deadline that was given last | They may be two threads that a re-key gave one name. The raise would then end or prolong one of them, without any write. |
| Each put also moves the lifetime that the release would have given it | That can be another namespace's sound thread, which merges them again. |

What was built is the second option, for lifetimes that are no thread's own (`rekey/legacy_thread_parts.go`). A put or a touch also moves one that has lost its name to the thread's,
and one that is left under a retired name, if the key has its id. A row in another thread's lifetime is first moved by the pass into a spare one of its own thread, with its deadline.
So the raise still changes no deadline. After a re-key with key patterns, each put into a thread costs a lookup or two more. Nothing was timed.

**More parts.** With one spare, a second part that needed it stayed apart. Now a thread has one for each re-key with a key pattern, up to 8, and each costs its puts a lookup.
To name a spare after the lifetime that it stands for would need no count, but a later re-key could then hide it.

**[Refused from floor 7](../proven-threads.md).** The release can have stored the same row for two values of `expires_with`, one within the other, and the pass takes the shorter. As in the release, a put moves no records with another id in their keys.
In 1,500 random histories of up to three re-keys and 40 puts under the release, a put after the raise moved too few or too many records in 50 with one spare, and in 41 now.
By their patterns those move a namespace into itself, or a part of a key into a label beside another re-key. One was traced.

**Tests.** `shard.TestAPutAfterTheRaiseStillMovesItsWholeThread`, `TestAPutAfterTheRaiseProlongsEachPartOfASplitThread` and the others in their file. `TestARecordWhoseLifetimeFitsTwoThreadsIsRefusedUntilItIsPutAgain` shows the refusal.
