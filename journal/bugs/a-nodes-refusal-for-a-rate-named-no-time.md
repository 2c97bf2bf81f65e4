# A node's refusal for a key's rate did not say when to come back

**Found by** a tester of the clients and connectors. Over half of the refusals with the scope `rate` had no `retry_after_ms`.

**Cause.** Only the gateway's check of the rate set it, and not the node's.

**Fix.** The node's gives the time by which the key is ahead of its rate, too.

**Test:** `TestARefusalForAKeysRateSaysWhenToComeBack`.
