# A tenant's erase left an owner's name in the feed

**Found by** a tester of the commands' fixes.

**How it showed.** With `--owner-prefix acme: --reference acme:b-req`, only the erase of `acme:b` was refused. Every other owner's entry in the feed had that name.

**Cause.** Only `--owners` held the reference against all owners before its first erase.

**Fix.** A prefix does so too.

**Cost.** None.

**Test.** `TestATenantsReferenceNamesNoneOfItsOwners` in `cmd/lethe`.
