# A double slash gave a backup that could not be restored

**How it showed.** A tester who read public bug reports set the target `s3://backups/prod//lethe` on SeaweedFS. The backup was called complete, but `verify` found none, and erases failed.

**Cause.** That store cleans the name of an object, but not the prefix of a listing. The check of a target never listed.

**Fix.** The check lists its probe, and refuses a store that does not show it.

**Not chosen.** Refusing such a prefix everywhere would shut out the backups on stores where it works.

**Cost.** One listing for each check.

**Test.** `TestAPrefixThatTheStoreCleansIsRefused`.
