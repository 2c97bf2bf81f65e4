# A leaked node certificate stays good, and any key has two powers too many

**The first two are fixed** in store version 7, by [the certificate floor](../certificates.md), and by confined keys that get no shard map. **Open:** any key's lease holds up a raise.

**Found by** a developer, from a known limit.

**How it showed.** A copy of the nodes' certificate writes after they have been renewed. A confined key fetches the key of the cluster's hashes, and its lease holds up a raise of the app floor.

**Cause.** There is no list of revoked certificates. A Go client finds its shards by itself and keeps its own lease, with whatever key it has.

**At first,** no fix was tried. Each needed a feature: revocation, and a kind of key that works only through gateways.

**Tests.** `TestAReplacedNodeCertificateOpensNothing` and `TestAConfinedKeyDoesNotGetTheKeyOfTheHashes`. `TestAConfinedKeysLeaseHoldsUpNoFloor` is expected to fail.
