# A large offset took a node past its memory

**Who found it.** A tester of crashes, hangs and full disks.

**How it showed.** Over 100,000 keys of 4,000 bytes, two lists by key with `offset` 99,999 took a node of 256 MB to over 470 MB.

**Cause.** A list by key held the names of up to twice `offset + limit` hits, and a listing of namespaces held `offset + limit`. Nothing counted them.

**Fix.** Both use `search.Least`. It sorts runs of 2 MiB of names, keeps only their revisions, and looks the names up again to merge the runs. The same two lists took the node to 139 MB.
To skip the offset in rounds would be simpler, but would scan that owner 200 times.

**Cost.** Past 2 MiB of names, hits are read again for each merge. A merge holds one name of each run.

**Tests.** `test_a_list_by_key_with_a_large_offset_keeps_within_the_nodes_memory`, `TestAListingDoesNotHoldTheNamespacesBeforeItsOffset`, `TestLeastEqualsASortWhateverFitsInMemory`.
