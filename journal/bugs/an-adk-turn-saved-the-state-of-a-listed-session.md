# An ADK turn saved the state of a session that it had listed

**Found by** a tester of the adapters' fixes.

**How it showed.** A turn listed the user's sessions, with their state. One was deleted, and the turn then saved its title.

**Cause.** Only `get_session` put [other sessions](an-adk-turn-saved-what-another-session-had.md) under a turn's guard.

**Fix.** `list_sessions` has the turns that its context knows hold each session's head. It spares those that may have lost their context, or every listing and delete by another request would stop them.

**Cost.** A turn that has listed sessions is stopped by another's delete of any of them.

**Test.** `test_a_turn_holds_the_sessions_that_it_lists`.
