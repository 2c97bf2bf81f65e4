# Filters confuse the halves of surrogate pairs

**Found by** a tester of the adapters' fixes, once Python could send such values.

**How it showed.** A filter for `"\ud800"` also listed memories with `"\ud801"` or `"\ufffd"` there, and `$ne` left all three out.

**Cause.** A filter compares decoded strings, and each half decodes to U+FFFD.

**Open.** Renewing reads log their filters, so another comparison needs a new store floor. To refuse such a filter would leave the one for U+FFFD wrong.

**Test.** `TestAFilterTellsTheHalvesOfSurrogatePairsApart`, which is expected to fail.
