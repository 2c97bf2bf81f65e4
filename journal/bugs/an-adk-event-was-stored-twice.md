# An ADK event was stored twice

**Seen.** A tester of the adapters stopped the gateway between an event's write and that of its `app:` state. ADK's buffer repeated the append, and the session had the event twice.

**Cause.** No batch spans owners, and the session had already moved on when the second write failed.

**Fix.** The visit notes the events whose second write is open. Their repeat writes only the `app:` state.

**Tried or weighed first.** Skipping every known id would drop a changed event without a word.

**Test.** `test_the_repeat_of_an_append_whose_app_state_failed_saves_only_that`.
