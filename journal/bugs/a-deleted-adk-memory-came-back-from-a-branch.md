# A deleted ADK memory came back from a branch

**Seen.** A tester of the adapters deleted a memory, and then added its event from a copy of the session, or without a session. The memory was back.

**Cause.** Only the first session's thread recorded that the event had been taken.

**Fix.** `delete_memory` first leaves a mark for the user, named by a hash of the id. A batch that puts an event checks that it has none. Such a put also keeps the memory's sources, so the delete of either session takes it.

**Tried or weighed first.** The mark and the erase in one batch would let the guard refuse a stale turn's delete.

**Cost.** A delete has one more write, and leaves an empty record until the user is erased. Taking events has one more read for each twelve.

**Test.** `test_a_deleted_memory_stays_out_whichever_way_its_event_comes` and `test_a_memory_goes_with_each_session_that_it_was_taken_from`.
