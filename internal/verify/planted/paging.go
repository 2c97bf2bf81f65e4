package main

import "github.com/lanternway/lethe/internal/verify/check"

// Walks through pages, and reads that renew.
var pagingBugs = []bug{
	{
		name: "walk-skips-rewritten", promise: check.Linearizable,
		mistake: "A walk does not come back for a record that was rewritten before its turn.",
		edits:   []edit{{"store/shard/query/scan.go", `s.owed(yield)`, ``}},
	},
	{
		name: "rescan-skips-new-writes", promise: check.Linearizable,
		mistake: "A slow page is found again without a look at what was written since its scan.",
		edits:   []edit{{"store/shard/query/rescan.go", `s.rowsAbove(found.upTo)`, `s.rowsAbove(barrier.Newest)`}},
		test:    test{"store/shard", "TestAWalkOfRescannedPagesShowsEveryRecord"},
	},
	{
		name: "walk-trusts-a-second-rewrite", promise: check.Linearizable,
		mistake: "A record that was rewritten twice between two pages is taken for one that was shown.",
		edits:   []edit{{"store/shard/query/walk.go", ` && row.Previous() <= w.seen`, ``}},
		test:    test{"store/shard", "TestAWalkShowsWhatWasRewrittenBeforeItsTurn"},
	},
	{
		name: "walk-outlives-its-name", promise: check.Linearizable,
		mistake: "A walk ends quietly after its namespace was retired, because records below it fill the page.",
		edits:   []edit{{"store/shard/query/walk.go", `case retired:`, `case retired && false:`}},
		test:    test{"store/shard", "TestAWalkFailsOnceItsNameIsRetired"},
	},
	{
		name: "import-passes-a-refused-batch", promise: check.Linearizable,
		mistake: "A batch of an import applies though the one before it was refused.",
		edits:   []edit{{"store/shard/import.go", ` || earlier.response.Err != nil`, ``}},
		test:    test{"node/write", "TestNoImportAppliesAfterOneThatWasRefusedOrNeverCame"},
	},
	{
		name: "export-chases-the-head", promise: check.Available,
		mistake: "An export goes back to the head of the list for as long as anyone writes.",
		edits:   []edit{{"cli/transfer/walk.go", `descents++`, ``}},
		test:    test{"cli/transfer", "TestAnExportEndsBesideFasterWriters"},
	},
	{
		name: "renewal-not-awaited", promise: check.Saved,
		mistake: "A read that renews is answered like any other.",
		edits:   []edit{{"node/read.go", `case resp.Err == nil && req.Renews():`, `case false:`}},
	},
	{
		name: "renewal-adds-to-the-lifetime", promise: check.Saved,
		mistake: "Each renewal counts the lifetime from the last write to the deadline that the one before has left.",
		edits:   []edit{{"store/barrier/renew.go", `row.renewal = Renewal{o.Now, l.TTL()}`, `row.renewal = Renewal{At: o.Now}`}},
		test:    test{"store/shard", "TestRenewalLeavesOrderAndRevisionsAlone"},
	},
	{
		name: "renewal-shortens", promise: check.Saved,
		mistake: "A renewal brings a far deadline forward to the longest lifetime that it can count.",
		edits:   []edit{{"store/barrier/renew.go", `max(l.row.deadline, min(`, `max(0, min(`}},
		test:    test{"store/shard", "TestRenewalNeverShortensOrOverflows"},
	},
	{
		name: "renewal-keeps-a-policys-deadline", promise: check.Saved,
		mistake: "A renewal makes a policy's deadline the record's own.",
		edits:   []edit{{"store/barrier/renew.go", `o.reschedule(&row, expiresAt)`, `row.deadline = expiresAt; o.reschedule(&row, expiresAt)`}},
		test:    test{"store/shard", "TestRenewalRestartsAPolicyAndKeepsTheRecordsOwnDeadline"},
	},
	{
		name: "renewal-revives", promise: check.Gone,
		mistake: "A renewal judges a row as of the read that found it, not as of its entry.",
		edits: []edit{{"store/shard/renew.go",
			`if row := o.Row(revision); row != nil {`,
			"v.Now = batch.NotAfter.Add(-wire.DefaultNotAfter)\nif row := o.Row(revision); row != nil {"}, {"store/shard/renew.go",
			`if live, alive := o.Reap(row); alive {`,
			`live, alive := o.Reap(row); if v.Now = st.time; alive {`}},
		test: test{"store/shard", "TestRenewalRevivesNothing"},
	},
}
