# A call from a gateway inside a node hung with that node's disk

**Found by** the developer of that gateway, by reading the code.

**Cause.** The node handled such a call on its caller's goroutine. A read, or a write's look at its rows, takes the shard's lock, which a commit holds while the disk hangs.
The caller could then neither ask another replica nor give up.

**Fix.** The call is handled on a goroutine of its own. To try each lock first would have been cheaper, but wrong again with the next lock.

**Cost.** A goroutine for each call. It was not timed.

**Test.** `TestAServerThatHangsLeavesTheCallerOfAShortcutFree`.
