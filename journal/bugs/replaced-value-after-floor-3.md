# An older file brings in a value whose replacement floor 3 had skipped

**Found by** a tester of the known issues.

**How it showed.** An import at floor 3 skipped an expired line. After the upgrade, an older file brought in the value which that line had replaced.

**Cause.** Version 3 keeps nothing of a skipped line: no row, no evidence, and no sign that the owner had an import.

**Fix.** None at first. A cluster that skipped the later file knows just what one knows that never had an import. In the second, the older file is an ordinary first import, and must be whole. A rule sees the same state and the same line in both, so it refuses both or neither. Marking every source up to the end of floor 3 would refuse both: the first import of older memories into every cluster that was ever at that floor. The value has never been in this cluster, so no erase or expiry here is undone.

From store floor 7 it refuses both, and [asks the operator](../asking-the-operator-about-old-data.md).

**Test.** `test_a_replaced_value_stays_out_after_floor_3_skipped_its_expired_replacement`.
