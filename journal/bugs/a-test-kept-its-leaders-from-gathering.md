# A test's own scrapes kept its leaders from gathering

**Found by** a developer, in a full CI. `TestReadsGoOnWhileTwoDisksHangUnderGatheredLeaders` failed before its fault: node 1 had not gathered the leaders after 90 s.

**Cause.** A node invites leaders only while it uses under 0.4 cores. The test asked for node 1's metrics fifty times a second, which took the node from 0.12 cores to between 0.34 and 0.39.
With a hundred a second, the test failed with the same words. The store did what its docs say.

**A wrong guess** was that too few of the 60 owners had fallen to node 1. It needs 200 requests a second, and all of 60 runs gathered, one with only 232.

**Fix.** The test asks twice a second, and has more load until the leaders have gathered. Its load under the fault, its checks and its limits are unchanged.
