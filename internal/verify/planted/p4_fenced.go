package main

import "github.com/lanternway/lethe/internal/verify/check"

var fencedBugs = []bug{
	{
		name: "no-fence-at-apply", promise: check.Fenced,
		mistake: "A write's lease is checked on arrival, but the fence is not checked when it applies.",
		edits: []edit{{"store/shard/admit.go",
			`version < fence {`,
			`version < fence && !req.Writes() {`}},
	},
	{
		name: "no-fence-on-reads", promise: check.Fenced,
		mistake: "Reads are not checked against the fence.",
		edits: []edit{{"store/shard/admit.go",
			`version < fence {`,
			`version < fence && req.Writes() {`}},
	},
	{
		name: "silent-shard-is-fenced", promise: check.Fenced,
		mistake: "A floor rises once one shard has reported the fence.",
		edits: []edit{{"control/floor/floor.go",
			`!Everywhere(shards, f.Fenced) {`,
			`!slices.ContainsFunc(shards, func(s wire.ShardReport) bool { return f.Fenced(&s) }) {`}},
	},
	{
		name: "fence-skips-horizon", promise: check.Fenced,
		mistake: "A shard reports its fence while replies from before it are still valid.",
		edits: []edit{{"node/shard.go",
			`now < horizon.Beyond(max(tookOver, s.rulesChangedAt))`,
			`now < horizon.Beyond(tookOver)`}},
	},
	{
		name: "fence-skips-drain", promise: check.Fenced,
		mistake: "The fence begins while old leases are live.",
		edits: []edit{{"control/floor/floor.go",
			` && len(f.Raise.Ended) == len(f.Raise.Old)`,
			``}},
	},
	{
		name: "door-left-open", promise: check.Fenced,
		mistake: "Old versions get new leases during a drain.",
		edits: []edit{{"control/leases.go",
			`case f.Shuts(v):`,
			`case false:`}},
	},
	{
		name: "lease-ends-early", promise: check.Fenced,
		mistake: "A renewed lease lapses when it would have without the renewal.",
		edits: []edit{{"control/lease/lease.go",
			`l != nil && l.LastTick == t.Now {`,
			`l != nil {`}},
	},
}
