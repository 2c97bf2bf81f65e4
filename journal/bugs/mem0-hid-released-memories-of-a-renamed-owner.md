# mem0 hid the released memories of a renamed owner

**Found by** a tester of the adapters' fixes.

**How it showed.** After a re-key of owners, `get_all` lacked what the released package had saved, and `reset` passed and left it. That took a confined key, a name with a character that does not print, or a move to another cluster.

**Cause.** The adapter [asks whether their `user_id` is a former name](mem0-lost-its-memories-in-a-re-key.md). It took `forbidden` for a no. It also compared the successor's name as JSON, while Go's quoting escapes more, such as the zero-width non-joiner of Persian names.

**Fix.** It passes `forbidden` on, with the two ways that work, and it unquotes the name.

**Cost.** With a confined key, the owner's own `user_id` is also refused beside the released memories of another `user_id`, until those are deleted or updated.

**Open.** Another cluster has never known the former name, and an export does not give it. There the records look just like another `user_id`'s, which the owner must neither get nor erase.

**Tests.** `test_mem0_does_not_guess_whose_a_user_id_is_that_its_key_may_not_ask_for` and `test_unmarked_memories_follow_a_re_key_of_their_owner`. `test_unmarked_memories_of_a_renamed_owner_follow_it_to_another_cluster` is expected to fail.
