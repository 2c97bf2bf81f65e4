# The repeat of an unanswered put undid a delete

**Seen.** A tester of the adapters lost the replies to mem0's insert, and deleted the memory meanwhile. mem0 inserted it again under the same id. A reviewer of the design showed the same with TypeScript's handle.

**Cause.** A handle held a put only once it had the reply.

**Fix.** Unless a put was refused, the handle holds its name from the epoch at which it was sent. That covers a cancelled call too.

**Tried or weighed first.** Holding every put before it is sent would hold the position of a rival's message after a lost race.

**Test.** `test_the_repeat_of_an_unanswered_put_does_not_undo_its_erase`, and its twin in `user-writes.test.js`.
