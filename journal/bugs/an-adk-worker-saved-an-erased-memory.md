# A worker that an ADK turn had started saved an erased memory

**Found by** a tester of the [fix for parallel turns](a-parallel-adk-turn-stopped-another.md). A turn recalled a memory, and handed it to a worker task that an earlier turn had started. The memory was erased, and the worker's `add_memory` passed.

**Cause.** The worker's context knows the earlier turn, whose `Session` the app still held. So its call passed for part of that turn, and was spared the later one.

**Fix.** A call is spared parallel turns only while the task of its own turn may still run.

**Test.** `test_a_worker_that_an_ended_turn_has_started_is_held_to_later_turns`.
