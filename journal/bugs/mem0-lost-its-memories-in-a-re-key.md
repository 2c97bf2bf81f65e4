# mem0 lost its memories in a re-key of owners

**Seen.** A tester of the adapters' fixes renamed an owner whose name was also its `user_id`. `get_all` then found nothing, and `reset` passed and left everything.

**Cause.** The fix that [keeps `user_id`s apart](mem0-gave-one-user-id-anothers-memories.md) compared the stored `user_id` with the new name. A re-key changes no values.

**Fix.** A `user_id` that is not the owner's name marks its records with `lethe:guest`. The owner has all unmarked records, and those with its name.

**Tried or weighed first.** No call gives an owner's former names. A mark on the owner's records would have left out all that released packages stored.

**Cost.** Released packages marked nothing, so the owner's own `Memory` still gets what they saved for other `user_id`s. They show the mark as metadata. At store floor 6 each of the owner's reads is sent twice, since the first has `$or`.

**Test.** `test_the_memories_follow_a_re_key_of_their_owner`.
