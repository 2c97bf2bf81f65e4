# Only the first damaged range is named

**Found by** a tester of the operator's tools.

**How it showed.** Bundles of two ranges were damaged. `verify` and the restore named one range, and about 50 of 85 missing puts were in the other.

**Cause.** A loader kept only its first lack, and one loader may read many ranges.

**Fix.** The checkpoint's text has a line for each lack, up to the limit of a result. Its stored form is the same.

**Cost.** None.

**Test.** `test_a_restore_names_each_range_with_a_damaged_bundle`.
