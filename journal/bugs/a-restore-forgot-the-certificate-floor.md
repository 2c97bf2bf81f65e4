# A restore forgot the certificate floor

**How it showed.** A tester of the listed issues barred a node's certificate, and restored the cluster. The barred certificate made an admin key again.

**Cause.** The floor was only in the shard map.

**Fix.** The pulse carries it, in a field that older binaries pass over. Before the restore's plan is logged, the leader raises the floor by the operator's own call,
with its checks. So nodes whose certificates it would bar refuse the restore, and no log entry has a new effect.

**What remains.** The new cluster takes the old certificate until its restore has read the pulse. A floor that only older leaders have seen is not at the target.

**Cost.** Such a restore plans twice.

**Test.** `TestARestoreKeepsTheCertificateFloor`.
