# mem0 lost its memories in a re-key of owners

**Seen.** A tester of the adapters' fixes renamed an owner whose name was also its `user_id`. `get_all` then found nothing, and `reset` passed and left everything.

**Cause.** The fix that [keeps `user_id`s apart](mem0-gave-one-user-id-anothers-memories.md) compared the stored `user_id` with the new name. A re-key changes no values.

**Fix.** Each record says in `lethe:guest` whether its `user_id` was another than the owner's name. The owner has all records that are not a guest's, and those with its name.

Released packages marked nothing. When the owner meets such a record with another `user_id`, it lists by that name. The record is the owner's if the reply has the same `owner_id`, or if the name is retired in favour of the owner's. Otherwise the read is repeated without that `user_id`.

**What failed first.** All unmarked records counted as the owner's, so it got and erased what released packages had saved for other `user_id`s.

**Cost.** Up to three more requests for each such `user_id` that a `Memory` meets. A key that may not read that name [is refused](mem0-hid-released-memories-of-a-renamed-owner.md). Released packages show the mark as metadata. At store floor 6 each of the owner's reads is sent twice, since the first has `$or`.

**Test.** `test_the_memories_follow_a_re_key_of_their_owner`, `test_unmarked_memories_follow_a_re_key_of_their_owner` and `test_the_owner_gets_no_unmarked_memory_of_another_user_id`.
