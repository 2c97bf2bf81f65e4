# One owner's bulk saves held up another's embeddings

**Since then.** Store version 5 fixed the rest: calls wait at [fair gates in the gateway and the session](../admission.md). The test passes.

**Found by** a tester of the gateway's new allowances.

**How it showed.** At 256 MB, with 12 callers of one owner saving batches of 1,000, another owner's batches of 20 got `outcome_unknown` after 10 s. Large reads delayed another's lists by up to 3 s likewise.

**Cause.** The queues that [bound a gateway's memory](small-replies-fill-a-gateway.md) served all owners in their order of arrival.

**Fix.** An owner waits in a queue with 4 MiB of calls at a time, or one that is larger. Another then waits for one turn of each busy owner.

**What failed.** One call at a time, whatever its size. A tester of that fix showed an owner with 12 small batches under way, each of which then waited a whole round: 13 of 29 got `outcome_unknown`.

**Cost.** One owner in 256 shares its turns with a given busy one.

**Left at first,** as the next tester showed at 256 MB. Beside 240 callers of 40 owners, 4 of 4 small batches got `outcome_unknown`; version 3 failed 2 of 3. Beside four bulk owners, 6 of 24 batches of 400 did,
which version 3 served by going past its memory. Another size of turn only trades one case for the other. `TestASmallBatchIsEmbeddedInTimeBesideManyOwnersBulkSaves` showed it.

**Tests.** `TestNobodyWaitsBehindAllOfAnothersEmbeddings` and `TestAnOwnersSmallCallsShareOneTurn`.
