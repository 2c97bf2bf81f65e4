package main

import "github.com/lanternway/lethe/internal/verify/check"

var bytesLeft = sign{"a confirmed purge left bytes", "though its purge is confirmed"}

var purgeBugs = []bug{
	{
		name: "purge-spares-the-log", promise: check.Gone,
		mistake: "A purge deletes rows, and leaves the entries that wrote them.",
		edits: []edit{{"node/upkeep/purge.go",
			`TrimThrough(t.applied)`,
			`TrimThrough(0)`}},
		sign: bytesLeft,
	},
	{
		name: "purge-claims-its-own-time", promise: check.Gone,
		mistake: "A node claims the time of its pass, although its replica had not swept that far.",
		edits: []edit{{"node/upkeep/purge.go",
			`mark{places, r.shard.State().Swept(),`,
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
		name: "empty-replica-counts-as-absent", promise: check.Gone,
		mistake: "A node says that it has nothing of a shard, whose replica was empty at its last pass.",
		edits:   []edit{{"node/upkeep/confirm_purge.go", `if slices.Contains(p.unknown,`, `if false && slices.Contains(p.unknown,`}},
		test:    test{"node", "TestAPassDoesNotSpeakForAReplicaThatWasFilledLater"},
	},
	{
		name: "absent-by-an-old-map", promise: check.Gone,
		mistake: "A node says that it has nothing of a shard, before it has heard of the move that would give it one.",
		edits:   []edit{{"node/upkeep/confirm_purge.go", `wire.After(newest) < roster`, `wire.After(newest) < 0`}},
		test:    test{"node", "TestANodeThatHasNotHeardOfAMoveIsNotCleared"},
	},
	{
		name: "move-not-stamped", promise: check.Gone,
		mistake: "A replica's leaving is dated by the shard's last entry, however old that is.",
		edits:   []edit{{"raft/replica/move.go", `e.Time = present`, ``}},
		test:    test{"node", "TestTheStepsOfAMoveAreStamped"},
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
