# One lifetime for each thread: the plan for store version 6

At store floor 5 the leader refuses the puts that would split or merge threads (`rekey/threads.go`). This plan has not been built or tried.

Give every namespace exactly one lifetime, whatever the key, and apply that in the log.

1. `Threads` gets the inverse of its naming: walk `expires_with` back through the carrying steps alone, without the key. Today's accepted puts get the origin that they have, so no sound thread changes.
2. If that origin's name was lost to a carrying step (it lay in that step's target, or was itself carried away and the namespace takes keys again), the lifetime is the pair (the namespace as of then, that step's number), stored as the origin with a last label that is not UTF-8. It follows later carrying steps from that step on. Going forward this is one to one, so two threads never share it.
3. So `summary` joins `note:1` under `notes/trip`, and `threads/diary` after B1's re-key gets the origin `threads/diary`. `threadOf` loses its last condition, and `checkThread` keeps only "covers both names of the record while a re-key is open".
4. `checker.breaksThread` runs in the logged check too. Then `Lookahead` and the wait in `write.screen` serve only floor 5.
5. A touch or renewal of a row that is not in its thread takes it out of the lifetime, with its present deadline, before it moves anything. That ends the open bug. Stored `summary` rows stay apart until they are put again.
6. `imports.endedWithOthers` and the notes for a restore use the new origin from the fence on.
7. `migrate.Hides` runs in the logged check and in `layOut`, with a flag on the migration that overrides it.
