# mem0 mistook whose the records of an earlier release were

**Found by** a tester of the clients, in a recorded history of both releases' packages beside re-keys, and by reading.

**How it showed.** All three concern records of `8f6e57b7`, which do not say whether their `user_id` was the owner's name.

- While a second re-key of owners was open, callers by the newest name saw none of those memories. Their `delete_all` succeeded and left them, so they were back after the commit.
- After a re-key, `delete_all` by keys left the messages of an `add` that had drawn no memory.
- The owner's `reset` took the messages of another `user_id` who had no memory.

**Cause.** The refusal of a retired name gives the old side of an open re-key, and that was compared with the handle's owner as a text. A message has its `user_id` only in its namespace, and names were learnt only from memories.

**Fix.** Lethe is asked whom the successor stands for, as for any other name. A message's `user_id` is read from its namespace, and judged like a memory's.

**Cost.** A `reset` makes one more filtered read of the messages.

**The former name.** Given as the `user_id`, it counts as a guest's and has anchors of its own. So its delete by keys missed what was derived from the owner's expired memories. The owner's memories now have the anchors of their `user_id` too.
That doubles their anchors, to two without other ids and eight with both, and each counts among the 1,024 ancestors of what is derived from them: one record took at most 204 memories of different runs and one agent. An add saves its messages three to a batch.
To erase the owner's anchor instead would take the present name's memories. One anchor whose key is the name, in a namespace for the ids, would cost nothing, but `623c70bf`'s delete would miss it.

**Still open.** A memory that `623c70bf` has saved has only the owner's anchors, and once it has expired nothing says under which name.

**Tests,** in `test_mem0.py`: `test_unmarked_memories_are_the_owners_during_a_second_re_key`, the two whose names end in `without_memories`, and the two that begin with `test_a_delete_by_a_former_name`, of which one is open.
