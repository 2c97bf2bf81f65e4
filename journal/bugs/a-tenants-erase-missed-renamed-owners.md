# A tenant's erase missed the owners whom a re-key renamed meanwhile

**How it showed.** `lethe erase --owner-prefix acme:` reported success, though `acme:eu:{id}` had been committed to `globex:{id}` during its walk, and some of those owners were left.
A rollback did the same to owners who were on their way into the prefix, and `--dry-run` counted too few.

**Cause.** The list of owners is read page by page, and a re-key reaches each shard at its own time. The command checked afterwards that its first owner's name was still live, which says nothing of the others.

**Fix.** The list refuses it, so that callers of `/v1/owners/list` and of the Go client are safe too. A cursor by prefix counts the starts, commits and rollbacks whose patterns may carry an owner across that prefix.
A page whose shard has another count gets `conflict`. A re-key within the prefix or outside it stops nothing. A sealed pattern has no text, so the rename of any one owner counts.

**Options left out.** A check of every erased name misses a re-key all of whose owners were still to come. The status of migrations needs the role `admin`.

**Not affected.** An erase from a file, since an erase by a retired name reaches its owner. A list without a prefix, since an owner keeps its place.

**Tests.** `TestATenantsEraseFailsIfARekeyTakesSomeOfItsOwnersMeanwhile`, `TestARekeyCrossesAPrefixWhenItsOwnersMayChange`, `TestAListsEraseReachesOwnersWhoAreRenamedMeanwhile`.
