# One tenant's line had another's import refused

**Found by** a tester of the known issues.

**How it showed.** A confined key imported one line of version 2. Another tenant's first import then got `conflict` for every line.

**Cause.** Every mark counted for the whole cluster, and that line's names no source.

**Fix.** From floor 6 the entry says how its key is confined, and the mark holds a hash of those owners. When marks overflow, the tenant with the most gives way. A mark that names no source then does not count against other tenants' first-named lines. Past 128 tenants, the older marks count for all again.

From floor 8, a re-keyed line says whether its owner has ever been renamed. If not, it also passes another tenant's marks that are first-named or never had a source: the two contents have different first owners.

**Still open.** Other marks still count: those of re-keyed lines of the same source, and those that a flood has merged. To ignore them was tried, and [brought erased memories back](owner-renamed-between-tenants-comes-back.md).
A merged mark could keep short hashes of its sources, but any bound on those only moves the flood's size. A whole fix needs evidence for each imported owner, in a shard that its later names can find.

**Test.** `test_one_tenants_import_refuses_none_of_anothers`, the same for `_rekeyed_lines`, `TestAConfinedKeysMarksCountForItsOwnOwners`, `TestARekeyOfRowsBetweenTwoTenantsImportsRefusesOnlyTheFirsts` and `TestAFloodOfOneTenantsMarksWidensNoOthers`. `TestAFloodOfOneTenantsSourcesRefusesNoLineOfAnother` is expected to fail.
