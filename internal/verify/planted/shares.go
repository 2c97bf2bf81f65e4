package main

import "github.com/lanternway/lethe/internal/verify/check"

// shareBugs let one key, or one node, hold up the others.
var shareBugs = []bug{
	{
		name: "tenant-gets-the-map", promise: check.Available,
		mistake: "A confined key is given the key of the hashes.",
		edits:   []edit{{"node/handle.go", `case from.Confined():`, `case false:`}},
		test:    test{"node", "TestAConfinedKeyDoesNotGetTheKeyOfTheHashes"},
	},
	{
		name: "every-key-yields", promise: check.Available,
		mistake: "In a crowd, a key with few connections loses them too.",
		edits:   []edit{{"io/ration/keys.go", `>= r.keyed`, `>= 0`}},
		test:    test{"io/ration", "TestInACrowdOnlyTheKeysThatHoldMostYield"},
	},
	{
		name: "the-first-founder-waits-for-its-hail", promise: check.Available,
		mistake: "Among many silent members, an emptied first founder may miss its hail, and found a second cluster.",
		edits:   []edit{{"node/peers/addresses.go", `silent[hailedAlways:]`, `silent`}},
		test:    test{"node/peers", "TestTheControlLeadersHailsDoNotGrowWithALostZone"},
	},
	{
		name: "laggard-is-kept", promise: check.Available,
		mistake: "A replica that stays behind is never replaced.",
		edits:   []edit{{"control/placement/placement.go", `p.replaceLaggard(g)`, ``}},
		test:    test{"node", "TestAReplicaWithoutRoomForItsSnapshotIsReplaced"},
	},
	{
		name: "overload-starts-copies", promise: check.Available,
		mistake: "A replica is replaced though the shard's other follower is behind too.",
		edits:   []edit{{"control/placement/laggards.go", `len(laggards) != 1`, `len(laggards) == 0`}, {"control/placement/laggards.go", `recruitBesides(g, current,`, `recruitBesides(g, g.voters,`}},
		test:    test{"control/placement", "TestNoReplicaIsRebuiltWhereACopyWouldNotHelp"},
	},
	{
		name: "late-backup-problem-stays", promise: check.Available,
		mistake: "A former leader's backup problem is logged after its successor's report.",
		edits:   []edit{{"node/controller/reports.go", `leads && id != from && c.up(id, now)`, `leads && id != from && false`}},
		test:    test{"node/controller", "TestAFormerLeadersLateReportLeavesNoBackupProblem"},
	},
}
