# One owner's bulk saves held up another's embeddings

**Found by** a tester of the gateway's new allowances.

**How it showed.** At 256 MB, with 12 callers of one owner saving batches of 1,000, another owner's batches of 20 got `outcome_unknown` after 10 s. Large reads delayed another's lists by up to 3 s likewise.

**Cause.** The queues that [bound a gateway's memory](small-replies-fill-a-gateway.md) served all owners in their order of arrival.

**Fix.** An owner waits in a queue with one call at a time. Another then waits for one turn of each busy owner.

**Cost.** One owner in 256 shares its turns with a given busy one.

**Test.** `TestNobodyWaitsBehindAllOfAnothersEmbeddings`.
