package main

import "github.com/lanternway/lethe/internal/verify/check"

var sealBugs = []bug{
	{
		name: "owner-sealed-after-the-log", promise: check.Gone,
		mistake: "A migration's owner is sealed only as the call applies, so the log has the name.",
		edits:   []edit{{"control/seal.go", `new(m.sealed(spec))`, `&spec`}},
		sign:    sign{"a pattern kept a name", "which no erase of that owner would take away"},
	},
	{
		name: "shard-keeps-old-patterns", promise: check.Gone,
		mistake: "A shard's fence leaves the owners' names that store version 2 put in its rules.",
		edits:   []edit{{"store/shard/rules/rules.go", `amended.sealOwners()`, ``}},
		test:    test{"io/server", "TestAnOwnerRenamedByVersion2LeavesNoName"},
	},
	{
		name: "audit-keeps-old-patterns", promise: check.Gone,
		mistake: "The fence leaves the owners' names that store version 2 put in the audit trail.",
		edits:   []edit{{"control/seal.go", `entry.Details = m.details(m.redacted(call))`, ``}},
		test:    test{"control", "TestTheFenceSealsWhatVersion2Stored"},
	},
	{
		name: "purge-spares-the-control-log", promise: check.Gone,
		mistake: "A purge trims the shards' logs alone.",
		edits:   []edit{{"node/upkeep/purge.go", `if k.replica(t.of.id) == t.of {`, `if k.replica(t.of.id) == t.of && t.of.id != wire.ControlGroup {`}},
		test:    test{"io/server", "TestAnOwnerRenamedByVersion2LeavesNoName"},
	},
}
