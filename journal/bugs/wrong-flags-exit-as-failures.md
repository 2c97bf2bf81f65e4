# Wrong flags exited with 1

**How it showed.** A tester who worked as an operator saw that from `lethe node --memory-mb 10`, which systemd would start again for ever.

**Cause.** Only the parser's errors counted as wrong usage.

**Fix.** The commands' own checks of their flags do too.

**Test.** `TestAWrongFlagExitsAsWrongUsage`.
