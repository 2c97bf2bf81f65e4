# Receipts wait for the deleted store of a founder that has moved

**Found by** a tester of the operator's tools, after `lethe node discard` and a start with `--join --id`. **It is open.**

**Cause.** A join reports a former disk whenever it has no store, and does not read the note that a discard leaves in `disk.json`. There was no time to try that.

**Test:** `test_no_receipt_waits_for_a_discarded_store_of_a_founder_that_moves`.
