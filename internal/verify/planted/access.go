package main

import "github.com/lanternway/lethe/internal/verify/check"

var accessBugs = []bug{
	{
		name: "old-keys-serve", promise: check.Fenced,
		mistake: "A shard serves what a node let in before it heard of a change of keys.",
		edits: []edit{{"store/shard/rules/fences.go",
			`revision < r.Keys`,
			`false`}},
		test: test{"node", "TestARequestLetInByOldKeysIsRefused"},
	},
	{
		name: "anyone-may-mail", promise: check.Fenced,
		mistake: "A node takes Raft's messages from a gateway's connection.",
		edits: []edit{{"control/access/access.go",
			`s == Plain || s == Node`,
			`s != Stranger`}},
		test: test{"node", "TestOnlyANodeMayMail"},
	},
}
