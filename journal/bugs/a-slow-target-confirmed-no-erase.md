# A slow target confirmed no erase

**Found by** a tester of [the checks of the target](../target-is-checked.md), which had caused it.

**How it showed.** With 1.6 s of delay before an S3 server, an erase was not confirmed in 60 s. The release confirmed it in 10 s.

**Cause.** The leader gave the other voters 3 s to find the evidence, and then shipped it again. Their answers came during that shipment, and were dropped each time.

**Fix.** The leader ships again only if a voter has said no. Otherwise it goes on asking.

**Test.** `TestEvidenceCountsThoughTheOtherVotersTakeLongToFindIt`.
