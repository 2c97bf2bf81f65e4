# An erased memory came back under another tenant

**Found by** the developer of [the fix that caused it](tenant-blocks-anothers-import.md). That fix's tester reproduced it.

**How it showed.** A key for `acme:` imported `acme:ana` and erased her. The source renamed her to `globex:ana`, and a key for `globex:` imported the erased memory.

**Cause.** A confined key's marks did not count for another's owners, so the line was judged by its new name alone.

**Fix.** They count again, but for a mark without a source against a first-named line. The cost is that one tenant's import can again have another's refused, which is the lesser harm. A rename that the source had rolled back got `conflict` too.

**Two more ways.** Past 128 marks a tenant's lost their source, and then passed another tenant's file from before the rename. And the mark of a tenant's file of version 2 counted as covering its marks with a source, which were then never raised.
A mark now says that it has lost a source, and then counts against all. One that spares others covers no mark that does not. The cost is that one tenant's flood of sources has others' lines refused again, as in the release.
A quota of sources for each tenant was weighed, but each shard asks for marks on its own, so one round could pass it.

**Test.** `test_an_owner_whom_the_source_gives_to_another_tenant_stays_erased`, `TestAConfinedKeysMarksCountForItsOwnOwners`, `TestATenantsMarkWithoutItsSourceKeepsOutAnOwnersFirstName`. `TestAFloodOfOneTenantsSourcesRefusesNoLineOfAnother` is expected to fail.
