package main

import "github.com/lanternway/lethe/internal/verify/check"

var bytesLeft = sign{"a confirmed purge left bytes", "though its purge is confirmed"}

var purgeBugs = []bug{
	{
		name: "purge-spares-the-log", promise: check.Gone,
		mistake: "A purge deletes rows, and leaves the entries that wrote them.",
		edits: []edit{{"node/purge.go",
			`TrimThrough(t.applied)`,
			`TrimThrough(0)`}},
		sign: bytesLeft,
	},
	{
		name: "purge-claims-its-own-time", promise: check.Gone,
		mistake: "A node claims the time of its pass, although its replica had not swept that far.",
		edits: []edit{{"node/purge.go",
			`mark{places, s.state.Swept(),`,
			`mark{places, present,`}},
		sign: bytesLeft,
	},
	{
		name: "purged-by-the-first-replica", promise: check.Gone,
		mistake: "A receipt says purged once any replica has confirmed.",
		edits: []edit{{"store/purge/ledger.go",
			`slices.MinFunc(l,`,
			`slices.MaxFunc(l,`}},
		sign: bytesLeft,
	},
	{
		name: "purge-only-flushes", promise: check.Gone,
		mistake: "A purge writes the deletions out, and leaves the tables that they hide.",
		edits: []edit{{"io/disk/purge.go",
			`if i < 0 {`,
			`if true {`}},
		test: test{"io/disk", "TestPurgeTakesDeletedBytesOutOfEveryFile"},
	},
}
