# A first import brought in what an erased owner had saved

**Found by** a tester of the known issues.

**How it showed.** An owner was erased in the new cluster. A later export of the old one brought their earlier memories.

**Cause.** An erase counted only if it followed the export or the owner's first import.

**Fix.** From floor 6 it counts against all that was put before it. Content of the next 2 s, or without a time, gets `conflict`. At floor 5 the leader refuses all of those. The cost is that an erase also keeps out the older memories of another person who has the same name at the source.

**Test.** `test_a_first_import_brings_nothing_that_was_saved_before_an_erase_here`, `TestTheFilesThatVersion5MisjudgedComeWholeAndReviveNothing`.
