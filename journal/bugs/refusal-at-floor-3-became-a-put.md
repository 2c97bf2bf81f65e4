# The released command line turned a refusal at floor 3 into a put

**How it showed.** Nodes and gateway ran the new binary at store floor 3, and `lethe import` was version 3's. A copy was given half a second
to live here, and expired. Its source renewed it. The next import printed `Imported 1 memory.`, and the memory was back. Version 3 alone skips that line.

**Cause.** The leader refused the line with `needs_floor`. To version 3's command line that code means a cluster below floor 3, so it sends the line
again as a plain put. Its gateway does the same with a line of version 2.

**Fix.** The refusal is a `conflict`, like those of floor 4. Its words still name the floor. The cluster cannot tell which command line is behind
a gateway, so it cannot keep `needs_floor` for the new one.

**Cost.** None.

**Tests.** The stories of `import_rule_test.go` at floor 3, and `TestAtFloor3AnImportIsTriedAfterTheWritesAheadOfIt`.
