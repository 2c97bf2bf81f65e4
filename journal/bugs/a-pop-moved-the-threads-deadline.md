# A pop moved the thread's deadline

**Seen.** A tester of the adapters popped with a short `ttl`, and a thread that was kept until erased ended. With a long one, the other messages outlived their deadline. A reviewer of the design showed the same in TypeScript.

**Cause.** A pop put the head, with the handle's lifetime. ADK's memory did the same with its record of the events that it has taken.

**Fix.** A pop checks the head and puts nothing. The store guards only puts, so the handle asks itself first, by `vouch`. That also refuses the `clear` of a handle from before a clearing, which used to erase the new thread.
ADK's record is put with the deadline that the head has.

**Tried or weighed first.** Putting the head with its old deadline would start a policy's cap over.

**Cost.** A pop no longer moves its thread up the list.

**Test.** `test_a_pop_keeps_the_threads_deadline`, `test_a_handle_from_before_a_clearing_erases_nothing_of_the_new_thread`, their twins in `user-writes.test.js`, and `test_the_memory_leaves_a_session_its_deadline`.
