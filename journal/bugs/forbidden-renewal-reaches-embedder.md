# A forbidden search reached the embedder

**How it showed.** A read-only key searched with `refresh_ttl`. It got `forbidden`, but only after the embedder had its text.

**Cause.** The gateway's own check of the key left out whether a read renews.

Mending that alone left the test failing: for a second after a cluster's first key, a gateway without TLS still had no keys, and let everyone pass.

**Fix.** The check takes renewals in, for every read and for batches. A gateway that knows no keys asks for them when a caller shows one.

**Cost.** While a cluster has no keys, a request that carries a well-formed one waits for a call to a node. Unknown keys make a gateway ask every 50 ms,
not every 100, or that fresh copy could refuse the next key that is made.

**Test.** `TestAForbiddenRenewalReachesNoEmbedder` in `internal/edge/gateway`.
