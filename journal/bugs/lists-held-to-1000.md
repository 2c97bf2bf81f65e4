# The decoder held every list to 1,000 items

**How it showed.** A true drain proof of 1,200 shards did not verify. A memory with 1,020 ancestors was exported and could not be imported.

**Cause.** One bound, that of a batch's operations, served for all lists, and `verify` used the decoder of requests.

**Fix.** Ancestors, bases and embeddings have their own limits. Proofs and reports have none. It cost nothing.

**Tests.** `TestEachListHasItsOwnLimit`, `TestAProofMayHaveAnyNumberOfShards`.
