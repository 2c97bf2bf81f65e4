# An unseen message stopped a handle

**Seen.** A tester of the adapters erased a message that a handle had never got, and the handle's next save was refused. A reviewer of the design showed the same in TypeScript.

**Cause.** To find the next position, a read takes at least one message. The handle held all that it had read.

**Fix.** It holds the head and the messages that it hands on. A pop holds its message only once it has won it.

**Test.** `test_the_erase_of_a_message_that_a_handle_never_got_does_not_stop_it`, `test_a_pop_that_loses_its_message_to_another_takes_the_next`, and their twins in `user-writes.test.js`.
