# Filters confuse the halves of surrogate pairs

**Found by** a tester of the adapters' fixes, once Python could send such values.

**How it showed.** A filter for `"\ud800"` also listed memories with `"\ud801"` or `"\ufffd"` there, and `$ne` left all three out.

**Cause.** A filter compares decoded strings, and each half decodes to U+FFFD.

**Fix.** From a shard's fence of store version 8, a half decodes to the three bytes that UTF-8 would give its number, in values and in the names of fields. To refuse such a filter would have left the one for U+FFFD wrong.

**Test.** `TestAFilterTellsTheHalvesOfSurrogatePairsApart`.
