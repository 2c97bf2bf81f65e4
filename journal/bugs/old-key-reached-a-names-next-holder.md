# An erased owner's key reached whoever was renamed to that name

**Found by** a tester of the listed bugs.

**How it showed.** `ana` was erased, and `bea` renamed to `ana`. The first Ana's confined key read and overwrote Bea's memories.

**Cause.** A key goes by names, and a re-key's start did not look at keys.

**Fix.** The control leader refuses a re-key of owners while a key is confined to a new name, and may not use the old one.

**What failed.** The first rule also refused a move into a tenant's prefix, as the drill makes, and the undoing of a rename. A prefix that the re-key spells out is the operator's word, so its keys gain those owners.

**Cost.** Keys for the new names are made after the start. An app that signs up a new user under an erased one's name must still revoke the old key: the store cannot tell that user from one who has come back.

**Narrowed.** That exception let an erased tenant's key gain the owners who got its prefix. But a re-key into a whole prefix collides with any live owner there, so it is never a sale, and is now refused too. Any owner may go back to a name that was last theirs, whichever key fits it.

**Asked.** A re-key into a part of an erased tenant's prefix looks like a sale to the control group, which does not know whether that tenant has owners. Every shard could report that for every key, but a tenant that has left need not have been erased, and one that buys may have no owners yet. Only the operator knows, so the re-key is refused until `--hand-to` names the prefix. The leader checks that and does not log it, so it works at either floor.

**Tests.** `TestNoRekeyBringsAnOwnerWithinAConfinedKeysReach`, `TestAFormerTenantsKeyGainsNoOwnersWhoGetItsPrefix`, `TestATenantsRenameCanBeUndoneBesideAKeyForAPartOfIt`. `test_an_erased_tenants_key_gains_no_owners_in_a_part_of_its_prefix`.
