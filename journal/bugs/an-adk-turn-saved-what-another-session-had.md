# An ADK turn saved what it had read from a deleted session

**Found by** the adapters' fixer, by reading. A tester of those fixes showed it.

**Cause.** Each read of a session has a handle of its own, so the turn that made the read held none of it.

**Fix.** `get_session` also puts what it finds under the guards of the user's turns that may be calling: those that its context knows, and those that may have lost theirs.
A turn's own `delete_session` of a session that it has read is excused, as its `delete_memory` is. Without that, a tool could not forget a conversation and answer.

**Cost.** A turn whose context is lost gets `StaleSessionError` if another request reads and deletes a session meanwhile. A read from a thread without the turn's context looks like another request's, and is not held. What `get_user_state` shows is held only as far as the turn's own session had it.

**Tests.** `test_a_turn_holds_what_it_reads_from_another_session` and the two after it, in `test_adk.py`.
