# A declared loss stopped a group whose swap was only logged

**Found by** the author of [swaps](../membership.md#swaps), by reading. A tester of swaps showed it on real processes.

**How it showed.** Power failed amid a drain, when the leader had logged the swap and not committed it. The newcomer and one voter stayed away, and the rebooted
survivors waited for them. `declare-lost` accepted both. The survivors then committed the swap, and had one of its three new voters. A shard needed a repair. The control group was gone for good, though starting either node would have saved it.

**Cause.** The command went by committed rosters alone. Voters that rejoin elect the best log, and so commit whatever roster is in it.

**Fix.** A voter's account of itself has the end of its log, and any roster in there that it does not know to be committed. The command holds the best log's roster to the loss too.
If a voter of a moving group is silent, its log is taken to have the move's swap. A repair goes by the same roster, or neither command would have a way out.
It does so only while the shard waits for the lost nodes, since voters that can elect a leader may yet replace that entry, and serve.

**Not chosen.** To hold every loss against the move's voters needs no logs. But two dead newcomers, for whom no swap will ever begin, could then never be declared, and rebooted voters would wait for them for ever.

**What failed.** The first fix held every group's logged swap against the loss. On real processes the shard's two lost nodes were mostly voters of the control group too, where a rebooted voter waited for them.
Then `declare-lost` advised a repair, and the repair needed the control group. So a shard's logged swap holds up no loss that the control group waits for. That shard stops, and is repaired.

**Left.** A node of store version 7 tells nothing of its log. For a silent voter only the latest order is known, and not one that it has overtaken.

**Tests.** `TestADeclarationSparesTheVotersOfASwapThatIsOnlyLogged`, `TestADeclarationWaitsForASilentVoterThatMayHaveLoggedASwap`, `TestAShardThatLosesEitherSideOfASwapIsRepaired`,
`TestAShardsLoggedSwapHoldsUpNoLossThatTheControlGroupWaitsFor`.
