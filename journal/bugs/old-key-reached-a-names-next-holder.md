# An erased owner's key reached whoever was renamed to that name

**Found by** a tester of the listed bugs.

**How it showed.** `ana` was erased, and `bea` renamed to `ana`. The first Ana's confined key read and overwrote Bea's memories.

**Cause.** A key goes by names, and a re-key's start did not look at keys.

**Fix.** The control leader refuses a re-key of owners while a key is confined to a new name, and may not use the old one.

**What failed.** The first rule also refused a move into a tenant's prefix, as the drill makes, and the undoing of a rename. A prefix that the re-key spells out is the operator's word, so its keys gain those owners.

**Cost.** Keys for the new names are made after the start. An app that signs up a new user under an erased one's name must still revoke the old key: the store cannot tell that user from one who has come back.

**Open.** That exception lets an erased tenant's key gain the owners who get its prefix, and the control group cannot tell that from a sale. The undoing of a re-key is still refused beside a key for a longer prefix. Both have tests that are expected to fail.

**Test.** `TestNoRekeyBringsAnOwnerWithinAConfinedKeysReach`.
