# A parallel ADK turn stopped the replacing of a memory

**Seen.** A tester of the adapters' fixes had a tool recall a memory, delete it and add a new one, beside a turn in another session. Both turns raised `StaleSessionError`, and neither memory was left.

**Cause.** A call [belonged to every turn](adks-memory-lost-its-turn.md) that began after its context's last append. So the other turn held the memory, went stale by the delete, and refused the add.

**Fix.** A call that knows of a turn leaves out each turn that has surely kept its context: the task that has read it still runs, only that task and its children have appended, and none has turned to another session without noting the turn.

**Tried or weighed first.** To excuse the delete in every turn would let a turn that really recalled the memory save it again.

At first only the reader's own appends counted, so a turn behind ADK's buffer still stopped others.

**Test.** `test_a_turn_replaces_a_memory_beside_a_parallel_one` and the two after it, and for the guard `test_a_turn_without_its_context_is_guarded_though_the_caller_knows_an_older_one`.
