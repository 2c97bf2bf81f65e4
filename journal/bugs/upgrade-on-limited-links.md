# An upgrade failed 0.4% of calls

**Found by** a run on twelve machines, from store version 4 to 5, at a quarter of the peak. Nearly all failed at nodes of version 4, which was copying replicas. This build never serves beside that version.

**Not seen from version 5.** Four nodes had links of 28 Mbit/s, of which the calls took a third. Each was down for 15 s, and came back on this build to snapshots that filled its link.
None of 110,530 calls failed, beside 33 snapshots. The run does not raise the floor.

**Test.** `TestARollFailsNoCallOnLimitedLinks`
