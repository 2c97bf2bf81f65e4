# Backups were plain text

**Found by** a review of the documented limits.

**How it shows.** Whoever can read the target can read the memories. It also holds the key of the cluster's hashes, with which the names of erased records can be guessed.

**Cause.** Lethe encrypted nothing that it stored, and a restore needs that key.

**Fix.** From store version 7, nodes that have a backup key [encrypt a new target](../backup-encryption.md), and a cluster with TLS demands one.

**Open** without TLS, where a target without a key is still plain by default.

**Test.** `test_a_backup_is_not_plain_text` is expected to fail.
