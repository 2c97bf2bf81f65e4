# A leaked node certificate stays good, and any key has two powers too many

**Open.**

**Found by** a developer, from a known limit.

**How it showed.** A copy of the nodes' certificate writes after they have been renewed. A confined key fetches the key of the cluster's hashes, and its lease holds up a raise of the app floor.

**Cause.** There is no list of revoked certificates. A Go client finds its shards by itself and keeps its own lease, with whatever key it has.

**Not tried.** Each needs a feature: revocation, and a kind of key that works only through gateways.

**Test.** `TestAReplacedNodeCertificateOpensNothing`, `TestAConfinedKeyDoesNotGetTheKeyOfTheHashes` and `TestAConfinedKeysLeaseHoldsUpNoFloor`, marked as expected to fail.
