# Many former owners swell an owner's reads with embeddings

**Since then.** Store version 5 fixed it: [the mirror rule](../mirror-rule.md) needs no list of former owners. The test passes.

**Showed.** A tester of copies imported one edited line with 1,000 `former_owners` of 255 bytes, for an owner with 300 tiny memories. With embeddings, a search with limit 100
and a batch of 300 gets then got `too_large`, a page held 17 memories, and the export grew from 0.4 MB to 78 MB. No answer is wrong.

**Cause.** Since the names are [kept for the owner](former-owners-lost-in-a-third-cluster.md), `trailOf` adds them all to each record that is read with its embedding.

**Not fixed.** No small fix was found, and none was run. To send the list once between node and client would pass the test, but the gateway would still write it for each memory, and nothing would bound that: 256 MiB for 1,000 gets.
So it must go once in an HTTP reply, or only to a reader that exports. That changes the API, and each program that builds lines.
Leaving the trail out of searches would not help batches, and a line made from such a result would lack its former owners.

**Test.** `shard.TestManyFormerOwnersDoNotSwellReadsWithEmbeddings` showed it.
