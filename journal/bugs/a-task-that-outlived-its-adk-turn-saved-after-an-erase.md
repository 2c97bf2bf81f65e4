# A task that outlived its ADK turn saved after an erase

**Found by** the adapters' fixer, by reading. A tester of those fixes showed it.

**How it showed.** A turn started a task to sum it up, and ended. The user was cleared. The task called `get_session` and then `add_memory`, which saved the cleared text.

**Cause.** A turn counted only while its `Session` existed, and the read gave the task a new handle.

**Fix.** A read by another task than the turn's reader remembers the turn that its context came from. That turn counts until the new reading is appended to, and for an hour at most. A later request is told apart, since it either runs in the reader's own task, has another context, or appends first.

**Cost.** A worker that a turn has started cannot add memories for a user who was erased and has come back within that hour, unless it appends first.

**Test.** `test_a_task_that_outlives_its_turn_stays_under_its_guard`.
