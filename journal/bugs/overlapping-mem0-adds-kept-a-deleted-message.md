# Overlapping mem0 adds kept a deleted memory's message

**Seen.** A tester of the adapters ran two adds at once on one `Memory`. After a `delete`, the memory's message was in the next prompt.

**Cause.** The list of what an add had inserted was shared between threads, so the second add emptied it.

**Fix.** Each thread has its own.

**Test.** `test_the_message_of_an_add_goes_with_its_memory_though_another_add_overlaps`.
