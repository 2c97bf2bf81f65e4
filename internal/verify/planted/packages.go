package main

import "github.com/lanternway/lethe/internal/verify/check"

var packageBugs = []bug{
	{
		name: "package-runs-at-the-gateways-version", promise: check.Fenced,
		mistake: "A gateway serves an old package under the lease of its own store version.",
		edits:   []edit{{"session/lease.go", `cmp.Or(r.StoreVersion, s.config.Versions.Store)`, `s.config.Versions.Store`}},
		test:    test{"edge/gateway", "TestTheStoreFloorFencesPackages"},
	},
	{
		name: "old-binary-passes-floor-8", promise: check.Fenced,
		mistake: "A lethe binary that declares no store version passes for a program of its own.",
		edits:   []edit{{"edge/gateway/packages.go", `return lastUndeclaredBinary`, `return memory.StoreVersion`}},
		test:    test{"edge/gateway", "TestTheStoreFloorFencesPackages"},
	},
	{
		name: "batch-always-says-part", promise: check.Saved,
		mistake: "An erase in a batch takes a part of a conversation without saying so.",
		edits:   []edit{{"edge/gateway/packages.go", `op.Erase != nil && !op.Erase.Part &&`, `op.Erase != nil && op.Erase.Part &&`}},
		test:    test{"edge/gateway", "TestAnEraseOfAPartOfAConversationMustSaySo"},
	},
	{
		name: "spelling-forgets-former-names", promise: check.Gone,
		mistake: "An erase misses a conversation that is stored under its owner's former name.",
		edits:   []edit{{"store/shard/proof/conversations.go", `, s.names().OtherNames(current))`, `)`}},
		test:    test{"store/shard", "TestNoSpellingOfAConversationErasesNothingInSilence"},
	},
	{
		name: "thread-erase-leaves-a-moved-part", promise: check.Gone,
		mistake: "The erase of a conversation passes, and leaves the part that a re-key has moved.",
		edits:   []edit{{"store/shard/proof/conversations.go", `return moved(r) && !r[0]`, `return moved(r) && r[0]`}},
		test:    test{"store/shard", "TestTheEraseOfAConversationLeavesNoMovedPartInSilence"},
	},
	{
		name: "rekey-moves-a-conversation-out", promise: check.Saved,
		mistake: "A re-key takes a conversation to where its saver does not look.",
		edits:   []edit{{"store/migrate/check.go", `live.Name(), live.Unindexed())`, `live.Name(), false)`}},
		test:    test{"store/shard", "TestNoRekeyTakesAConversationOutOfItsSaversSight"},
	},
	{
		name: "mcp-lists-conversations", promise: check.Linearizable,
		mistake: "A model is shown the saver's records as memories.",
		edits:   []edit{{"edge/toolbox/conversations.go", `!isInner(&m)`, `true`}},
		test:    test{"edge/toolbox", "TestAListShowsEachMemoryAndNoConversation"},
	},
}
