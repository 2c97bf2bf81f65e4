# At store floor 2, the repeat of a write that had applied got `conflict`

**Since then.** What was left has gone, since [floors below 5 are no longer served](../window-of-versions.md).

**Found by** a tester of the core. `0a752e6` has it too.

**How it showed.** A put with `if_sources_epoch` was sent again byte for byte under its key, and was told to use a new one. With other conditions or a renewal, that took a raise of the floor in between.

**Cause.** Below floor 3 such a write is sent again in older terms, and its fingerprint was of those. They depend on the records, which the first attempt had changed, and on the floor.

**Fix.** The older terms go with the fingerprint of the caller's own.

**What failed.** A second tester showed that this broke a repeat whose first attempt had gone through a gateway of version 3, and left out imports across the raise to floor 4.
Now a write that gets the conflict is sent once more with the fingerprint of its older terms, and imports share the fix.

**Left at first,** and new: at floor 2, a gateway of version 3 gives `conflict` for the repeat of such a write whose first attempt went through an upgraded one. It cannot know the new fingerprint.
That lasts only while gateways roll, and the old bug for as long as the floor was 2, so the fix stays. `TestAGatewayOfVersion3KnowsAWriteInOlderTerms` showed it.

**Tests.** `TestAWriteInOlderTermsIsKnownByItsRepeats`, `TestAWriteThatVersion3SentInOlderTermsIsKnown` and `TestAnImportIsKnownByItsRepeatAfterARaise`.
