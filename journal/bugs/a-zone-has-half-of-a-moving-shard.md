# A move gives one zone two of a shard's four voters

**Found by** a tester of replication and membership.

**How it shows.** A zone is lost during a drain, and the shard stops until a repair, which loses confirmed puts. By reading, `declare-lost` also accepts that zone's voter and learner, though a survivor's log may hold the learner's promotion.

**Cause.** The newcomer votes before the leaver goes, and with three zones no order of single steps avoids that.

**Open.** It takes joint consensus, and so a new store version. A trial of 83 lines passed 24 losses of the zone. `Roster.HasQuorum` is where that rule will go.

**Test.** `TestAGroupOutlivesTheZoneInWhichAVoterIsReplaced` is expected to fail.
