# A brief ADK session ended the user's state

**Seen.** A tester of the adapters gave one app two lifetimes. After a temporary chat the `user:` state ended, though a session of 30 days lived on.

**Cause.** Each write gave the state its own service's lifetime, also if that was sooner.

**Fix.** A write only lengthens the deadline. A second record has the longest lifetime that the state may have left. A writer with that lifetime checks the record and renews. Any other keeps the deadline or takes over, on the head's revision.

**Tried or weighed first.** A condition on the head alone is simpler, but every append moves the head, so all of a user's sessions would conflict.

**Cost.** A check in each append, and two more requests once after a change of lifetime. Which deadline is later goes by the app's clock. A released package still shortens it.

**Test.** `test_user_state_lasts_as_long_as_the_last_session_whoever_writes`, and `test_a_users_sessions_append_at_once_with_one_request_each`.
