# An overwrite under wrong clocks leaves no note

**Open.** Found by a tester of the operator's tools.

**How it showed.** A memory had 1,000 s to live, and its node started 3,000 s ahead. The name was put again with a lifetime of 1 s. A restore with `--clocks-were-ahead` brought the first value back for the rest of its 1,000 s. With a day to live, it stayed out.

**Cause.** A put leaves evidence only if it brings a live record's deadline forward. By the wrong clocks there was no such record.

**Why it is open.** No fix was tried. The shard cannot tell wrong clocks from a long stop, and may have deleted the row. After a leap, every put of a new name with a deadline would have to wait for the target.

**Test.** `TestWhatWrongClocksHadHiddenHasTheDeadlineOfItsOverwrite`, which is expected to fail.
