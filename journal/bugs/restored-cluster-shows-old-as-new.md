# A restored cluster showed old things as new

**Found by** a tester who worked as an operator.

**How it showed.** A repeated `lethe restore` succeeded at any later time, and printed the first one's result. The status gave past re-keys the restore's time and 0 rows.

**Cause.** A repeat is how a restore is followed. A backup has neither the times nor the counts of re-keys.

**Fix.** A repeat says that it has restored nothing anew. It succeeds only while it may be a retry: for 10 minutes, and until the cluster's second backup.
From store floor 6, at which new clusters begin, a re-key that a restore has brought is marked, and shown without a time or counts.

**Test.** `TestARestoredClusterPassesNothingOldOffAsNew`.
