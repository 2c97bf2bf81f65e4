# A compaction went by the wrong read, and lost a turn

**Found by** a tester of the adapters' fixes, who had another request append before each of a compaction's requests.

**How it showed.** With an `EncryptedSession`, the other request's confirmed turn was gone, and the summary lacked it. That took any `get_items` on the same session during the model's call, as when an app shows the history. With `max_rollback_items` and a subclass, an append between two of the SDK's own reads was enough.

**Cause.** The session took its last read but one for that which was summed up. The SDK reads up to three times before its model's call, and cannot compare encrypted items afterwards.

**Fix.** The session sees on the stack which compaction is reading, and replaces only on the head that its first read saw. If no compaction shows, as behind a read in a task of its own, it goes by its first read since it last added.

**Cost.** An append between a compaction's first two reads now gets it `ConflictError`, though the summary may have that turn.

**Test.** `test_a_turn_that_comes_after_any_read_of_a_compaction_is_kept`.
