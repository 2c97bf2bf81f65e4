# An export across a raise of the floor mixed two layouts

**Showed.** A tester of operations raised the app floor during an export, with a re-key open. The export exited with 0, and had lines with old names and with new ones.
Where it was imported, an erase of a source missed the memory that named it by the other name. A re-key that started at the export's own version did the same.

**Cause.** A list shows the layout of the caller's version, the command line follows the floor, and nothing held a page against the ones before it.

**Fix.** A list with embeddings returns a hash of the re-keys that it goes by, and the export fails at the first page with another. The hash travels in `Result.Report`,
which older clients ignore there, so it works at any floor.

| Option | Why not |
|---|---|
| Compare the migrations in the status, before and after | It takes an admin key, and shards take up a re-key at different times. |
| Fail whenever the version changes | It misses a re-key that starts, and fails exports that meet none. |
| Stay at one version | A long export would hold up the raise. |

**Cost.** An export also fails if the re-key touches none of its memories. Pages from an older node or gateway have no hash, and are not checked.

**Test.** `transfer.TestAnExportHasOneLayoutOrFails`.
