# An upgrade during an outage of the target refuses lists under every policy

**Found by** the tester of the [restating of policies](../restating-policies.md), on the released binaries.

**How it showed.** A cluster of version 1 to 4 with a policy was started on this binary while its target was away. The list of owners was not served within 150 s, in 20 of 20 runs.
Without a policy it was, and also once the target was back. Version 5 served it after its upgrade from version 3, which restates nothing.

**Cause.** A shard takes a restated policy for a changed one, and shows nothing as gone by it until the target has the evidence.

**Fix.** A revision that only restates the one before says so, and a shard now waits for that earlier one alone. That covers the policies of versions 3 and 4 that keep their reach.

**Still open.** Any other restatement is logged as a change, and may be one: a policy of version 1 or 2 gains the namespaces in which a label spells the owner. A restore without the evidence could bring back what that has ended.

**Tests.** `test_an_upgrade_while_the_target_is_away_serves_lists_under_a_policy`. `test_an_upgrade_from_version_2_while_the_target_is_away_serves_lists_under_a_policy` is expected to fail.
