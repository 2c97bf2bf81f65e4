# Store floor 4 kept bugs that floor 5 had lost

**Found by** a review of the changelog and the documented limits.

| How it showed | Cause | Test |
|---|---|---|
| A run saved the data of an erased owner whom it had not read | No read told when the owner was erased | `test_after_version_4_a_run_saves_nothing_for_an_erased_owner_that_it_has_not_read` |
| A re-key that added a prefix under a policy got `needs_floor` | Version 4's replicas would have capped the bare prefix | `test_after_version_4_a_rekey_adds_a_prefix_in_a_namespace_with_a_policy` |
| Large touches filled a follower's disk | A touch copied its record | `TestAnOldClusterRaisesItsFloorAndServes`, and the tests of each fix at floor 5 |
| A slow filter was never served after a re-key of fields | A scan did not tell its layout, so each fetch filtered again | The same |
| A copy began anew at each change of leader, and a drain waited on a cut link | Version 4 knew neither the newer copies nor a relayed question | The same |

**Fix.** None could be mended beside replicas of version 4. [The window](../window-of-versions.md) has moved, so a cluster at floor 4 now rises to 5 before it serves.

**Cost.** From floor 4 all nodes stop at once, or go through version 5.
