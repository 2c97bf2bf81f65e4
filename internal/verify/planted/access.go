package main

import (
	"github.com/lanternway/lethe/internal/verify/check"
	"github.com/lanternway/lethe/internal/verify/sim"
)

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
	{
		name: "byte-rate-below-its-floor", promise: check.Fenced,
		mistake: "A key gets a rate in bytes while older replicas, which drop it, apply the same log.",
		edits:   []edit{{"control/keys.go", `m.floors.Store.Version >= memory.ByteRates`, `true`}},
		test:    test{"control", "TestAKeyHasARateInBytesOnlyFromItsFloor"},
	},
	{
		name: "byte-rate-holds-up-erases", promise: check.Gone,
		mistake: "A key that has saved too much is refused every write, and so its erases too.",
		edits:   []edit{{"control/access/keyring.go", `req.Saves()`, `req.Writes()`}},
		test:    test{"edge/gateway", "TestAKeyPastItsBytesStillReadsAndErases"},
	},
	{
		name: "byte-rate-lifts-a-doubt", promise: check.Linearizable,
		mistake: "A write whose resend is past its key's rate is called refused, though its first attempt may have applied.",
		edits: []edit{
			{"session/call.go", `err.Scope == memory.KeyRate && c.inDoubt() && mayLearnMore`, `false && mayLearnMore`},
			{"session/call.go", `case c.inDoubt():`, `case c.inDoubt() && err.Scope != memory.KeyRate:`},
		},
		seeds: sim.FirstRatedSeed,
	},
}
