# An erased memory came back under another tenant

**Found by** the developer of [the fix that caused it](tenant-blocks-anothers-import.md). That fix's tester reproduced it.

**How it showed.** A key for `acme:` imported `acme:ana` and erased her. The source renamed her to `globex:ana`, and a key for `globex:` imported the erased memory.

**Cause.** A confined key's marks did not count for another's owners, so the line was judged by its new name alone.

**Fix.** They count again, but for a mark without a source against a first-named line. The cost is that one tenant's import can again have another's refused, which is the lesser harm. A rename that the source had rolled back got `conflict` too. By the code one case is left, which was not run: past 128 marks a tenant's can lose their source, and then pass another tenant's file from before the rename.

**Test.** `test_an_owner_whom_the_source_gives_to_another_tenant_stays_erased`, `TestAConfinedKeysMarksCountForItsOwnOwners`.
