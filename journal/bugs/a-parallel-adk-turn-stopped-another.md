# A parallel ADK turn stopped the replacing of a memory

**Seen.** A tester of the adapters' fixes had a tool recall a memory, delete it and add a new one, beside a turn in another session. Both turns raised `StaleSessionError`, and neither memory was left.

**Cause.** A call [belonged to every turn](adks-memory-lost-its-turn.md) that began after its context's last append. So the other turn held the memory, went stale by the delete, and refused the add.

**Fix.** A call that knows of a turn leaves out each turn that has surely kept its context: one task has read it, has made all its appends, and still runs.

**Tried or weighed first.** To excuse the delete in every turn would let a turn that really recalled the memory save it again.

**Open.** A turn that appends in other tasks, as behind ADK's buffer, still counts.

**Test.** `test_a_turn_replaces_a_memory_beside_a_parallel_one`, and for the guard `test_a_turn_without_its_context_is_guarded_though_the_caller_knows_an_older_one`.
