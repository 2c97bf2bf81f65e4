# The check of a suspended bucket listed every delete marker

**How it showed.** By reading; it was not run against Amazon. A bucket with suspended versioning keeps a marker for each delete, and each shipment
deletes a mark. The check after each deletion of backups listed them all, and would in time pass its 10 minutes.

**Fix.** It lists only `backups/`, the one place where it objects to an old version. The markers of chunks still gather, so the docs ask for the
lifecycle rule that removes markers alone.

**Not taken.** Deleting the markers ourselves. They all have the version `null`, so a late delete would take an object that has been written there since.

**Test.** `TestTheCheckOfASuspendedBucketListsNoEvidence` in `internal/io/bucket`.
