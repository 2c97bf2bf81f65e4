# One tenant's line had another's import refused

**Found by** a tester of the known issues.

**How it showed.** A confined key imported one line of version 2. Another tenant's first import then got `conflict` for every line.

**Cause.** Every mark counted for the whole cluster, and that line's names no source.

**Fix.** From floor 6 the entry says how its key is confined, and the mark holds a hash of those owners. When marks overflow, the tenant with the most gives way. The cost: a memory that its source moves between two tenants, and that each imports with a confined key, is judged by name alone. A key for all owners still meets such marks if they name the source. Past 128 tenants, the older marks count for all again.

**Test.** `test_one_tenants_import_refuses_none_of_anothers`, `TestAConfinedKeysMarksCountForItsOwnOwners`, `TestAFloodOfOneTenantsMarksWidensNoOthers`.
