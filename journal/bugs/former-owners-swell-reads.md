# Many former owners swell an owner's reads with embeddings (open)

**Showed.** A tester of copies imported one edited line with 1,000 `former_owners` of 255 bytes, for an owner with 300 tiny memories. With embeddings, a search with limit 100
and a batch of 300 gets then got `too_large`, a page held 17 memories, and the export grew from 0.4 MB to 78 MB. No answer is wrong.

**Cause.** Since the names are [kept for the owner](former-owners-lost-in-a-third-cluster.md), `trailOf` adds them all to each record that is read with its embedding.

**Not fixed.** It was found too late, so no fix was tried. The one to try: send the list once in a reply, and only to a reader that exports. That changes the protocol.
Leaving the trail out of searches would not help batches, and a line made from such a result would lack its former owners.

**Test.** `shard.TestManyFormerOwnersDoNotSwellReadsWithEmbeddings` is expected to fail.
