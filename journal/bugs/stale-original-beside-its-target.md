# A lone node served its stale original, though its target knew better

**Found by.** A reviewer of the documented limits. A tester then showed it on real processes.

**How it showed.** A copy had been mounted in the place of the original. That was started later, served an erased memory, and lacked a confirmed put.

**Cause.** No start compared the store with the target.

**Fix.** After a start, a lone node serves and writes to the target only once it has compared the pulse's lease time and each journal's last note with its own. It serves meanwhile if the target is away. [The design](../target-is-checked.md) has the options and the cost.

**Test.** `TestATargetShowsALoneNodeThatItsStoreIsStale` and `test_a_lone_node_serves_no_stale_original_beside_its_target`.
