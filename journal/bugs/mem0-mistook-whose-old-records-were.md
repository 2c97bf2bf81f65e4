# mem0 mistook whose the records of an earlier release were

**Found by** a tester of the clients, in a recorded history of both releases' packages beside re-keys, and by reading.

**How it showed.** All three concern records of `8f6e57b7`, which do not say whether their `user_id` was the owner's name.

- While a second re-key of owners was open, callers by the newest name saw none of those memories. Their `delete_all` succeeded and left them, so they were back after the commit.
- After a re-key, `delete_all` by keys left the messages of an `add` that had drawn no memory.
- The owner's `reset` took the messages of another `user_id` who had no memory.

**Cause.** The refusal of a retired name gives the old side of an open re-key, and that was compared with the handle's owner as a text. A message has its `user_id` only in its namespace, and names were learnt only from memories.

**Fix.** Lethe is asked whom the successor stands for, as for any other name. A message's `user_id` is read from its namespace, and judged like a memory's.

**Cost.** A `reset` makes one more filtered read of the messages.

**The former name.** Given as the `user_id`, it counts as a guest's and has anchors of its own. So its delete by keys missed what was derived from the owner's expired memories. `c6df2ac5` gave the owner's memories the anchors of their `user_id` too, and was undone: a memory that was updated under the new name kept the old anchor, so the former name's delete erased it. It also cut the memories that one record can derive from to 204.
To erase the owner's anchor instead would take the present name's memories. One anchor whose key is the name, in a namespace for the ids, would cost nothing, but `623c70bf`'s delete would miss it.

**Still open.** That delete by a former name. A lead: keep the stored `user_id` on an update.

**Tests,** in `test_mem0.py`: `test_unmarked_memories_are_the_owners_during_a_second_re_key`, the two whose names end in `without_memories`, and `test_a_delete_by_a_former_name_takes_what_was_derived_from_an_expired_memory`, which is expected to fail.
