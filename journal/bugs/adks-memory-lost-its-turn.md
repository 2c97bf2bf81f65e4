# ADK's memory service lost its turn

**Seen.** A tester of the adapters had a turn save erased text in three ways: the app awaited each event with a timeout, a tool called `get_session` before `add_memory`, or ADK's buffer appended in a task of its own.

**Cause.** The service found its guard in a context variable. If that was lost or replaced, it made a new handle or used the wrong one.

**Fix.** A call belongs to the turns that its context knows, and to each of the user's turns in the process that began after that context's last append. All of them hold what it recalls, and its puts must pass all their guards.
A turn counts while a `Session` of it exists, for at most an hour after its last append. Before a refusal the service collects garbage and asks again, since a turn that has ended may lie in a cycle.

**Tried or weighed first.** A trial kept the context's turns by strong references. By reading, a loop that ran a turn, cleared the user and ran another would then have been refused. Giving every call to every turn would let one turn's "forget that" drop a parallel one.

**Cost.** A save asks once for each other turn. It is refused needlessly while the app keeps a `Session` from before an erase. A turn that has lost its context is stopped by its own `delete_memory` of what it has recalled, since that call may be anybody's.

**Test.** `test_the_memory_service_is_under_the_guard_of_the_turn_that_calls`, `test_a_turn_behind_the_buffer_holds_what_it_recalls_after_another_read`, and for ordinary use `test_a_turn_that_has_ended_stops_no_later_save`.
