# A backup that was given up was listed as complete

**Found by** a long run of the simulator: one of 10,000 harsh seeds.

**How it showed.** A control leader paused in a seal. Its successor gave that backup up and emptied its folder, and the first then wrote the manifest. Until the next prune, a restore would choose it and fail.

**Cause.** The fix that spares the last backup taught the prune about such a manifest, and not the listing.

**Fix.** A backup up to the mark of those given up is complete only if its parts are there. To refuse the manifest itself would need a delete, which could take one that a prune has relied on.

**Test.** `TestALateSealOfABackupThatWasGivenUpDeletesNoOther`.
