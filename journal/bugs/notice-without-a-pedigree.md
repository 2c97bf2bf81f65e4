# An import stopped a majority of the nodes

**Showed.** A tester of names imported an unedited export whose line had `former_owners` and no `pedigree`: a memory that was rewritten below store floor 4,
of an owner who was renamed later. Two of three nodes panicked as the entry applied, and again at each restart. No release had the bug.

**Cause.** `earliestContent` took every line to have been given a pedigree by `adoptPedigree`. A notice is judged without that step.

**Fix.** It accepts a line without one. That costs nothing, and nothing else was tried.

**Tests.** `shard.TestALineWithoutAPedigreeBringsItsNotices`. The request fuzzer ran below the floors of imports, and the model of exchanges renamed no owner.
`shard.FuzzImport` and `shard.TestNoticesChangeNoExchange` now reach such lines, and each fails without the fix.
