# A restated policy of store version 1 or 2 let go of its memories

**Found by** the tester of the [restating of policies](../restating-policies.md), which had caused it, on the released binaries.

**How it showed.** A policy was set on `chat` while a re-key of `chat/facts` to `facts` was open. Every version then caps `facts`, but after the upgrade those memories had no deadline.
The same befell a policy from before the re-key, if any other policy's call had been too long for the audit trail.

**Cause.** A re-key counted as earlier if it had *started* before the policy. One unreadable entry made every policy count as set just now.

**Fix.** The trail is read in order, and a policy follows each re-key whose commit came later. An unreadable entry casts doubt only on a namespace that is long enough to be its own.
A gap in the trail or a restore casts doubt only on what came before it.

**Test.** `TestTheAuditTrailTellsWhichRekeysAPolicyOfVersion2Follows`.

**After a restore.** A backup of those versions has no trail, so its policy let go, and was marked as in doubt. Following every re-key would end memories that had left before the policy was set.
No rule can be right for both orders. Version 2 was given the policy before the re-key, and again after it, and then backed up. Every object of the two targets was decoded, and they differ only in times and random numbers.
So from store floor 7 the restore [asks the operator](../asking-the-operator-about-old-data.md) (`test_a_restore_asks_whether_a_policy_of_version_2_caps_what_has_left_its_namespace`).

Where the evidence does show the order, as for a re-key after the backup, the restore now passes it on (`test_a_restored_policy_of_version_2_follows_a_rekey_that_came_after_its_backup`). It does not consult older backups.
