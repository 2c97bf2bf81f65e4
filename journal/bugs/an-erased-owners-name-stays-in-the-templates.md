# An erased owner's name stays in the templates

**Found by** a tester of mixed versions, certificates and keys.

**How it showed.** A key for one owner used a `LetheStore`. After the revocation, the erase and the purge, the name was still in `lethe templates list`, on the disks and in new backups.

**Cause.** A list was kept with its key's confinement, and outlived the key.

**Fix.** From store floor 8, a list for one owner is kept only while that owner has a key. Each revocation, raise and restore drops the others, so names from before go too.
Lists for a prefix stay: they guard a tenant's items while its key is replaced. So a tenant's list can still get the operator's refused, which is the price of missing none of that tenant's items.

**Tests.** `test_a_revoked_keys_owner_leaves_the_templates`, `TestAnOwnersTemplatesGoWithTheirLastKey`, `TestTheTemplatesOfKeysThatWereRevokedBeforeGoAtTheRaise` and `TestARestoreKeepsOnlyTheTemplatesOfOwnersWithKeys`.
