# mem0's anchors stopped sound requests

**Found by** a tester of the adapters' fixes, who ran the same calls on the released package.

**How it showed.** A request deleted a memory, or another updated one that it had recalled. After any erase of something else of that owner, its `add` got `StaleEpochError`. So did a handle that had added under about 100 `run_id`s. The released package served all three.

**Cause.** [The anchors](mem0s-delete-by-keys-left-derived-memories.md) made each memory a derived one, and a handle fails closed once one of those has gone. It also held the anchors, which expire at once.

**Fix.** The handle holds mem0's memories as plain ones, and no anchors. It still notices a memory that an anchor's erase has taken, since that is gone and not rewritten.

**Tests.** `test_an_erase_of_something_else_stops_no_add` and `test_the_erase_of_an_anchor_alone_stops_who_holds_its_memory`.
