# The certificate floor missed a gateway inside a node

**Found by** a tester of mixed versions, certificates and keys.

**How it showed.** `lethe certs floor` passed without `--evict` while an idle gateway inside a node still had an older certificate. That gateway then failed its calls, and its `/readyz` said that it was well.

**Cause.** Nodes reported only the gateways that had a connection to them. An inner gateway reaches its own node without one, also for `/readyz`.

**Fix.** A node reports its own gateway's certificate. `Ping`, on which `/readyz` rests, fails if the process's own certificate is barred.

**Tests.** `TestANodeReportsItsOwnGatewayWithoutAConnection` and `TestABarredGatewayInsideANodeIsNotReady`.
