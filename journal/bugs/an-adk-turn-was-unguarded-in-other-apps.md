# An ADK turn was unguarded in the user's other apps

**Found by** a tester of the clients, who had a real `Runner` read a second session in four ways, from four callbacks and in two apps.

**How it showed.** A turn got, listed or recalled a session of the same user under another `app_name`, and saved its text after that session's delete. It could also add a memory to that app after the user was cleared.

**Cause.** A call looked for its turn only among those of its own app, though all apps of a user share an owner.

**Fix.** A call also belongs to the turns of the owner's other apps that its task has taken part in. The guesses for a lost context stay within one app, so no request is refused for another app's.

**Before the first event.** A read of a session becomes a turn by its first append, and a plugin's `on_user_message_callback` runs before that. So a session that was read now notes its task's later reads and deletes, and takes them on with its first save.
Those reads look like a job's that goes through all sessions. To hold each at once would cost the square of their number, so only the first eight sessions that save take a read on. A job that reads several sessions and then appends can get `StaleSessionError` if another has deleted one of them.

**What the first fix broke.** A tester of it found that a turn could no longer go on after it had itself deleted a memory that it had recalled in another app. That was also so in its own app, after a look at another session. The delete counted only for the session that was read last. Now it counts for all the turns that the task knows, and their appends wait for its reply.
Random turns of a real `Runner` showed two more gaps: behind ADK's buffer, a turn was forgotten at its next read, since another task makes its appends; and before its first event it could still add a memory to another app.
A buffered turn that has turned to another session guards no save of a memory by that alone: the buffer keeps ended turns' Sessions, and when they counted, every save after a clearing was refused.

**Still open.** A turn's delete of a session that it has not read counts as another's, since it may take recalled memories. After its own delete of a recalled memory, any such erase stops it: `test_a_turn_may_delete_a_recalled_memory_and_an_unread_session`.

**Tests,** in `test_adk.py`: `test_a_turn_holds_what_it_reads_in_another_app`, `test_a_turn_saves_no_memory_in_another_app_after_a_clearing`, and `test_a_turn_holds_a_session_that_it_reads_before_its_first_event` with those after it.
