# Open: backups are plain text

**Found by** a review of the documented limits.

**How it shows.** Whoever can read the target can read the memories. It also holds the key of the cluster's hashes, with which the names of erased records can be guessed.

**Cause.** Lethe encrypts nothing that it stores, and a restore needs that key.

**Not fixed.** No fix was tried. It takes a feature: a secret that the operator keeps apart from the target, and gives to each restore.

**Test.** `test_a_backup_is_not_plain_text` is expected to fail.
