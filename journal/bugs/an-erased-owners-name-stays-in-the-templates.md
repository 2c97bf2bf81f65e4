# An erased owner's name stays in the templates

**Found by** a tester of mixed versions, certificates and keys.

**How it shows.** A key for one owner used a `LetheStore`. After the revocation, the erase and the purge, the name was still in `lethe templates list`, on the disks and in new backups.

**Cause.** A list is kept with its key's confinement, and outlives the key.

**Open.** Dropping it with the key changes what an entry does, and so needs a new store version.

**Test.** `test_a_revoked_keys_owner_leaves_the_templates` is expected to fail.
