# A restore held all parcels in memory

**How it showed.** A tester of backups kept two of three nodes from the target while 305 MB were written, so nothing was bundled. A node of 256 MB took 1.4 GB to restore that.

**Cause.** Each shard that loaded kept the changes of every parcel that overlapped its range.

**Fix.** It keeps 8 MB, and reads the other parcels again when their turn comes. Beside a cluster that still runs, a parcel may have been bundled by then, so it looks in the bundle.

**Cost.** Beyond 8 MB, a parcel is read twice, one at a time. A name and a span remain in memory for each increment.

**Test.** `TestARestoreHoldsOnlySomeParcelsAndFollowsThemIntoBundles`.
