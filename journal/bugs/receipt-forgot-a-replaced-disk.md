# A receipt said `purged` while a replaced disk had the bytes

**Found by.** A tester who used the product by its docs.

**How it showed.** A node was down, and another machine took its place with `--join --id`. The receipt then said purged, and the former disk had the text.

**Cause.** The ledger knows a holder by its id, so the new store's word counted for the former one.

**Fix.** From store floor 6 such a join marks the member, and no leader takes its word until `lethe node declare-destroyed`. That costs the operator one command. A founder that starts with `--peers` on an empty directory makes no join, and is not covered: `test_a_receipt_waits_for_the_former_disk_of_a_founder` is expected to fail.

**Test.** `test_a_receipt_does_not_say_purged_while_a_replaced_disk_has_the_bytes`.
