package main

import "github.com/lanternway/lethe/internal/verify/check"

var linearizableBugs = []bug{
	// Who may answer a read.
	{
		name: "follower-serves", promise: check.Linearizable,
		mistake: "Any replica answers reads.",
		edits: []edit{{"raft/replica/leader.go",
			`return r.servesAsleepAt(arrived) || arrived < time.Duration(r.servesUntil.Load())`,
			`return true`}},
	},
	{
		name: "lease-never-ends", promise: check.Linearizable,
		mistake: "A leader that is paused or cut off serves until it hears of another.",
		edits: []edit{{"raft/replica/promise.go",
			`return boundOf(bound) * 9 / 10`,
			`return time.Hour`}},
		sign: twoLeaders,
	},
	{
		name: "lease-from-answer", promise: check.Linearizable,
		mistake: "A lease runs from the answer to a heartbeat, not from its send.",
		edits: []edit{{"raft/replica/leader.go",
			`max(f.leasedUntil, sentAt+leaseOf(support.Bound))`,
			`now + leaseOf(support.Bound)`}},
		sign: twoLeaders,
	},
	{
		name: "late-answer-confirms", promise: check.Linearizable,
		mistake: "The answer to an earlier heartbeat confirms a later read.",
		edits: []edit{{"raft/replica/leader.go",
			`now, max(f.confirmedAt, sentAt)`,
			`now, now`}},
		sign: twoLeaders,
	},
	{
		name: "serves-before-own-entry", promise: check.Linearizable,
		mistake: "A new leader serves before it has applied an entry of its own term.",
		edits: []edit{{"raft/replica/leader.go",
			`l != nil && l.caughtUp {`,
			`l != nil {`}},
	},

	// The promises that a lease rests on.
	{
		name: "vote-despite-promise", promise: check.Linearizable,
		mistake: "A follower votes for another while its promise runs.",
		edits: []edit{{"raft/replica/election.go",
			`promisedElsewhere := now < r.forgotUntil || now < r.election.promisedUntil &&`,
			`promisedElsewhere := false &&`}},
		sign: twoLeaders,
	},
	{
		name: "restart-forgets-promise", promise: check.Linearizable,
		mistake: "A follower that restarts votes at once.",
		edits: []edit{{"raft/replica/replica.go",
			`r.forgetPromises(now)`,
			``}},
		sign: twoLeaders,
	},
	{
		name: "forgotten-promise-is-counted-too-early", promise: check.Linearizable,
		mistake: "A follower that restarts counts its promise from a time at which its last process still ran.",
		edits: []edit{{"node/group.go",
			`cmp.Or(n.cfg.OpeningSince, n.startedAt)`,
			`cmp.Or(n.cfg.OpeningSince, n.startedAt)-wire.LongestBound/2`}},
		test: test{"node", "TestAForgottenPromiseRunsWhileTheStoreOpens"},
	},
	{
		name: "new-promise-replaces-forgotten", promise: check.Linearizable,
		mistake: "A follower that has restarted votes at once for a node to which it has promised since.",
		edits: []edit{{"raft/replica/promise.go",
			`r.forgotUntil = r.election.promisedUntil`,
			``}},
		test: test{"node", "TestChildThatIsBornAgainKeepsItsPromise"},
	},
	{
		name: "transfer-keeps-lease", promise: check.Linearizable,
		mistake: "A leader keeps its lease while it hands over.",
		edits: []edit{{"raft/replica/leader.go",
			`if !l.gaveUpLease && !r.QuorumReads {`,
			`if !r.QuorumReads {`}},
		sign: twoLeaders,
	},
	{
		name: "late-pre-vote-counts", promise: check.Linearizable,
		mistake: "A follower that has promised since it asked for pre-votes goes on to campaign.",
		edits: []edit{{"raft/replica/election.go",
			`promised := now < r.election.promisedUntil`,
			`promised := false`}},
		test: test{"raft/replica", "TestLatePreVoteDoesNotBreakAPromise"},
	},
	{
		name: "own-late-pre-vote-counts", promise: check.Linearizable,
		mistake: "A follower that has promised goes on to campaign once its own pre-vote is synced.",
		edits: []edit{{"raft/replica/replica.go",
			`case m.GetType() == raftpb.MsgPreVoteResp && r.election.campaigns == 0:`,
			`case false:`}},
		test: test{"raft/replica", "TestOwnLatePreVoteDoesNotBreakAPromise"},
	},

	// Retries.
	{
		name: "retry-applies-twice", promise: check.Linearizable,
		mistake: "A shard does not remember the ids of the writes that it has applied.",
		edits: []edit{{"store/shard/retry.go",
			`date := req.Date()`,
			`date := req.Date(); if true { return }`}},
	},
	{
		name: "sealed-outcome-forgotten", promise: check.Linearizable,
		mistake: "A repeat is looked for only among the outcomes that are still in memory.",
		edits:   []edit{{"store/outcomes/outcomes.go", `if len(leads) == 0 {`, `if true {`}},
	},
	{
		name: "dropped-outcomes-return", promise: check.Linearizable,
		mistake: "A start brings back the outcomes of a state that a snapshot has replaced.",
		edits:   []edit{{"store/outcomes/outcomes.go", `if !w.hides(t.end, key) {`, `if true {`}},
		test:    test{"store/outcomes", "TestOutcomesMatchAMap"},
	},
	{
		name: "arrived-outcome-missed", promise: check.Linearizable,
		mistake: "A repeat is not looked for among the outcomes that a snapshot has brought.",
		edits:   []edit{{"store/packed/arrival.go", `a.store.noteLoose(p.key)`, ``}},
		test:    test{"store/packed", "TestOutcomesTravelInBothFormsOfSnapshot"},
	},
	{
		name: "doubt-reported-as-refusal", promise: check.Linearizable,
		mistake: "A client says that a write failed, though it may have applied.",
		edits: []edit{{"session/call.go",
			`return c.writes && (c.doubt || len(c.flights) > 0)`,
			`return false`}},
	},

	// One snapshot for each request.
	{
		name: "refused-batch-half-applied", promise: check.Linearizable,
		mistake: "A batch that is refused keeps the writes that came before the refusal.",
		edits: []edit{{"store/shard/write.go",
			"if response.Err != nil {\n\t\tst.undo(windows)",
			"if response.Err != nil {\n\t\to.Save()"}},
	},
	{
		name: "write-skips-other-name", promise: check.Linearizable,
		mistake: "During a re-key, a put does not replace the row under its other name.",
		edits: []edit{{"store/shard/put.go",
			`if row := w.findReplaced(op, record.Name); row != nil {`,
			`if row := o.Named(record.Name, 0); row != nil {`}},
	},
}
