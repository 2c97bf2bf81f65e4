# Renewing the certificates shut every client out

**Found by** a tester of the operator's tools, who followed the docs.

**How it showed.** `lethe certs DIR`, run again without `--hosts`, made a gateway's certificate for loopback alone. Clients refused each restarted gateway.

**Cause.** It never read the certificate that it replaced.

**Fix.** Without `--hosts` it keeps that one's hosts. To drop them all, give `--hosts localhost`.

**Test.** `TestARenewalKeepsTheHostsUnlessItIsGivenOthers`.
