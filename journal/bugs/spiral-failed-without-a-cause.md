# Single runs of the spiral failed calls

**Found by** `.ci/spiral`, while store version 5 was being built. Runs failed from 180 to 11,544 calls, [probably for lack of processor time](../stuck-shards.md#the-spiral). No cause was shown.

**Not seen since.** Four of four runs on version 6 failed none of 2.5 million calls each, with unchanged limits, on a machine of 32 cores whose load reached 70 to 118.
