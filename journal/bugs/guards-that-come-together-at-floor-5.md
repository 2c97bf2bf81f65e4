# At floor 5, guarded puts that come together can undo erases

**Found by** a tester of the core: after 4,500 erases of one owner, 35 of 40 such puts applied. After 500, none did. **It has gone with floor 5,** which is no longer served.

**Cause,** by reading. The leader's check passes a request whose owner's erases are not all indexed, since the log refuses it too. But that entry indexes 4,096, and those behind it then apply by version 5's rule.

**Not tried, for lack of time:** hold the owner's other guarded puts until that entry has applied. A bare refusal would never advance the index.

**Test:** `test_after_version_5_guards_that_come_together_hold_after_many_erases`.
