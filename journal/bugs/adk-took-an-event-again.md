# ADK took an event again, after a restore or outside a window

**Seen.** A tester of the clients deleted a memory and restored to a time before it was taken. The next `add_session_to_memory` brought it back. An erased memory also came back if the task had last read only the session's latest events.

**Cause.** Only puts kept the memory out, and a restore undoes puts. An event whose position the task had not read counted as one that was never stored.

**Fix.** Before it takes an event, the service asks whether that memory's key was erased since the last wider erase. A restore repeats erases. If a taken position is unknown, it reads the positions of all events.

**Tried or weighed first.** A record for each event, for `delete_memory` to erase, would double the writes and miss stored sessions.

**Cost.** One more read for each new memory of a user who has had an erase, or two if an erase covers its key. The store tells apart only the last 32,768 erases. Beyond those, only the mark of `delete_memory` counts.

**Test.** `test_an_erase_keeps_a_memory_out_without_the_puts_that_a_restore_undoes` and `test_an_event_outside_the_window_that_was_read_is_taken_once`.
