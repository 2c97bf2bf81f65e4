# At store floor 2, the repeat of a write that had applied got `conflict`

**Found by** a tester of the core. `0a752e6` has it too.

**How it showed.** A put with `if_sources_epoch` was sent again byte for byte under its key, and was told to use a new one. With other conditions or a renewal, that took a raise of the floor in between.

**Cause.** Below floor 3 such a write is sent again in older terms, and its fingerprint was of those. They depend on the records, which the first attempt had changed, and on the floor.

**Fix.** The older terms go with the fingerprint of the caller's own.

**Cost.** At floor 2, a repeat of such a write gets `conflict` if only one of the two attempts went through an upgraded gateway. By reading, a keyed import's repeat still does across the raise to floor 4; a new key is safe there.

**Test.** `TestAWriteInOlderTermsIsKnownByItsRepeats`.
