# An export gave up when it outran its key's rate

**Found by** a tester of the operator's tools.

**How it showed.** With a key of 500 operations a second, an export of 3,000 owners failed within a second, every time.

**Cause.** Only its gets rested after `overloaded`, and not its lists.

**Fix.** All its calls rest, for up to ten seconds each.

**What failed.** A first test had a rate of 5. Asking for the floor each second costs 20 operations, so at such a rate a long export needs `--protocol-version`.

**Test.** `TestAnExportWaitsForItsKeysRate`.
