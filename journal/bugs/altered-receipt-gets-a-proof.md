# An altered receipt got a proof

**Found by** a tester who followed the manual as a new user would.

**How it showed.** With one character of its seal changed, `lethe receipt --proof --wait` signed at once, with the state `erased`.

**Cause.** `ProveErase` skipped the seal, since it may be a lost cluster's.

**Fix.** It checks the seal unless the proof says that the erase is from before a restore.

**Cost.** None.

**Test.** `TestProofsOutliveTheirCluster` in `cmd/lethe`.

**Open** after a restore: `test_an_altered_receipt_gets_no_proof_after_a_restore` is expected to fail.
