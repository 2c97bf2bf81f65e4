# A proof in quotes was called unsigned

**Found by** a tester of public bug reports.

**How it showed.** `jq .proof` keeps the quotes, and `lethe proof verify` then blamed the keys.

**Cause.** Any text with two dots counted as a proof, and any other header as another key's.

**Fix.** The verifier drops what mails add to lines, and finds the one proof by its fixed header and its signature's length. It names a proof that is cut short or damaged, and refuses several.

**Cost.** None.

**Test.** `TestAProofThatWasPassedOnHoldsOrGetsTheTrueCause` in `internal/control/attest`.
