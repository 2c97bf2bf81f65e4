# An upgrade during an outage of the target refuses lists under every policy

**Found by** the tester of the [restating of policies](../restating-policies.md), on the released binaries.

**How it showed.** A cluster of version 1 to 4 with a policy was started on this binary while its target was away. The list of owners was not served within 150 s, in 20 of 20 runs.
Without a policy it was, and also once the target was back. Version 5 served it after its upgrade from version 3, which restates nothing.

**Cause.** A shard takes a restated policy for a changed one, and shows nothing as gone by it until the target has the evidence.

**Fix.** Open, and none was tried. A restated policy has the lifetime that it had, so a shard that could tell a restatement from a change would seldom need to wait.
It must still wait where the new form caps a name that the old one missed, such as a doubled prefix.

**Test.** `test_an_upgrade_while_the_target_is_away_serves_lists_under_a_policy` is expected to fail.
