# A restore at store floor 2 logged what version 2 cannot read

**Found by** a tester of the operator's tools.

**How it showed.** A record's deadline was brought forward after a backup. A rehearsal into a half-upgraded cluster at floor 2 then made its older nodes exit.
With all nodes upgraded it passed, but after going back they took the row for corrupt. The second was caused by [our fix of renewals](renewal-after-a-restore.md).

**Cause.** The loader gave that row a renewal, and added evidence of imports, whatever the shard's fence. Both are of version 3.

**Fix.** Below that fence it leaves both out, as version 2 does.

**Not taken.** To refuse rehearsals below floor 3 would not mend a restore that version 2 began.

**Cost.** Such a restore has version 2's faults: a later renewal counts from the row's last put, and an old export is not held against the shortened deadline.

**Test.** `TestARestoreBelowFloor3StoresOnlyWhatVersion2Reads`.
