# An empty variable widened an erase to the whole owner

**Found by** a tester of the commands' fixes.

**How it showed.** `LETHE_ERASE_NAMESPACE= lethe erase -o ana --all` erased all that the owner had, though `-n ''` is refused.

**Cause.** The namespace was not among the flags whose variable must not be empty.

**Fix.** Now it is, for every command.

**Cost.** None.

**Test.** `TestAnEmptyVariableWidensNoErase` in `cmd/lethe`.
