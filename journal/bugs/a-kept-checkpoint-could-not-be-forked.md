# One lifetime after a prune, the kept checkpoint could not be forked

**Found by** a tester of the clients and connectors. `update_state(config, None, "__copy__")` raised `StaleEpochError` in a thread that was live and whole.

**Cause.** LangGraph saves a copy under its original's parent. A pruned head keeps the deadline that the thread had at the prune, and a save needed its parent's head.

**Fix.** Where the parent has gone, the original vouches for the copy: a live head with the same parent and channel versions, one step behind. The save checks that head's revision. Any child of the parent would not do, since the original itself may have been deleted.

**Test:** `test_a_kept_checkpoint_is_forked_after_its_pruned_parent_has_expired`.
