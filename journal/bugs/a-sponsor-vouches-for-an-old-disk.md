# A sponsor vouches for an old disk

**Found by** a tester of [sponsors](../sponsors.md), who held the argument against the code. No release has it. Sponsors have since been removed, and `a31a8a6e` has these tests.

**How it showed.** B stopped in order, and C gave it a token. In two ways B then went on without C, and confirmed an erase. When B's disk from the stop was put back, C vouched for it, and a get returned the erased record.

| Way | Cause | Fix |
|---|---|---|
| B started on a new address, and C, which was paused, was declared lost. | A doubted the address, which had B rejoin. Any rejoin dropped the token, and with it the wait for the lapse. | A new generation leaves a store with a token held, as a reboot does. |
| C had been drained while B was down. B stopped just after its start, when it had heard only C. It later rejoined on an empty disk. | Only B checked that all groups were on the three nodes, and it had missed the moves. | The sponsor checks that too, and both also go by their maps. |

The first fix also lets a sponsor vouch for a node that has rebooted on a new address. That one had waited for the dead node.

**What the first fix needed.** A verdict may arrive after the store has begun a generation, which can outrank a copy that has gone on meanwhile. So a verdict names the round that asked for it.

**Tests.** `TestAStoreOnANewAddressStillWaitsForItsLostSponsor`, `TestADrainedNodeSponsorsNobody`, `TestASponsorVouchesForAStoreOnANewAddress` and `TestAVerdictCountsOnlyForTheGenerationThatAsked`.
