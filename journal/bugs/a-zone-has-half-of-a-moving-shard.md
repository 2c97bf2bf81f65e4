# A move gives one zone two of a shard's four voters

**Found by** a tester of replication and membership.

**How it showed.** A zone was lost during a drain, and the shard stopped until a repair, which lost confirmed puts. By reading, `declare-lost` also accepted that zone's voter and learner, though a survivor's log might hold the learner's promotion.

**Cause.** The newcomer voted before the leaver went, and with three zones no order of single steps avoids that.

**Fix.** From store floor 8 voters change by joint consensus, in [one swap for the whole move](../membership.md#swaps). That covers the control group's growing and shrinking too.

**Open below that floor,** where a leader of version 7 could end a swap in the wrong voters.

**Tests.** `TestAGroupOutlivesTheZoneInWhichAVoterIsReplaced`, `TestEachStepOfAMoveOutlivesEachZone`, `TestAGroupOutlivesALostZoneWhoseLearnersPromotionIsInASurvivorsLog`, and the simulator's seeds from 30,000,000,000.
`TestAMoveBelowStoreFloor8OutlivesAZone` is expected to fail.
