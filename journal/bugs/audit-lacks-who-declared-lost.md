# The audit trail did not say who declared a node lost

**Found by** a tester who followed the documents.

**Cause.** The call goes to the nodes, since the control group may be down, and their reports named no caller.

**Fix.** Each node stores and reports the caller. An older replica would write another entry, so the leader logs it from store floor 6.

**Test.** `test_the_audit_trail_names_the_key_that_declared_a_node_lost`
