# One tenant's line had another's import refused

**Found by** a tester of the known issues.

**How it showed.** A confined key imported one line of version 2. Another tenant's first import then got `conflict` for every line.

**Cause.** Every mark counted for the whole cluster, and that line's names no source.

**Fix.** From floor 6 the entry says how its key is confined, and the mark holds a hash of those owners. When marks overflow, the tenant with the most gives way. A mark that names no source then does not count against other tenants' first-named lines. Past 128 tenants, the older marks count for all again.

**Still open.** At floor 5 a mark has no room for its owners. From floor 6, a mark of the same source still counts, and so does one without a source against a line that is not first-named. To ignore those was tried, and [brought erased memories back](owner-renamed-between-tenants-comes-back.md). A fix needs lines that tell their owners' former names.

**Test.** `test_one_tenants_import_refuses_none_of_anothers`, `TestAConfinedKeysMarksCountForItsOwnOwners`, `TestAFloodOfOneTenantsMarksWidensNoOthers`. Expected to fail: `test_at_floor_5_one_tenants_import_refuses_none_of_anothers`, `test_one_tenants_import_refuses_none_of_anothers_rekeyed_lines`.
