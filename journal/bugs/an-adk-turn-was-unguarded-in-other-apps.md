# An ADK turn was unguarded in the user's other apps

**Found by** a tester of the clients, who had a real `Runner` read a second session in four ways, from four callbacks and in two apps.

**How it showed.** A turn got, listed or recalled a session of the same user under another `app_name`, and saved its text after that session's delete. It could also add a memory to that app after the user was cleared.

**Cause.** A call looked for its turn only among those of its own app, though all apps of a user share an owner.

**Fix.** A call also belongs to the turns of the owner's other apps that its task has taken part in. The guesses for a lost context stay within one app, so no request is refused for another app's.

**Still open.** A read of a session becomes a turn by its first append, and a plugin's `on_user_message_callback` runs before that. Its reads look like those of a job that goes through all sessions. To hold each of those to all later ones would refuse that job's appends, and cost the square of their number.

**Tests,** in `test_adk.py`: `test_a_turn_holds_what_it_reads_in_another_app`, `test_a_turn_saves_no_memory_in_another_app_after_a_clearing`, and the open `test_a_turn_holds_a_session_that_it_reads_before_its_first_event`.
