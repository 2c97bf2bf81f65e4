# An erase by a key with one meaning got `conflict`

**How it showed.** In seed 9300918, `notes` went to another namespace, the owners were renamed, and a re-key back to `notes` was rolled back. An erase by the owner's old name and the first key was then refused.

**Cause.** The proof doubted any key that had two holders, if one got it after the owner's name was retired. Here both holders were the same record.

**Fix.** Only another record counts.

**Cost.** None.

**Test.** `TestAKeyThatCameBackToItsOwnRecordIsInNoDoubt`.
