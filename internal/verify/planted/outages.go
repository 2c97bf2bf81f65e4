package main

import "github.com/lanternway/lethe/internal/verify/check"

// These aim at the rules that keep a burst, an old rename or a long journal from becoming an outage.
var outageBugs = []bug{
	{
		name: "rate-sheds-a-burst", promise: check.Available,
		mistake: "A client drops calls under a key's rate, though the server has room.",
		edits:   []edit{{"base/admit/budget.go", `if b.scope == memory.KeyRate {`, `if false {`}},
		test:    test{"base/admit", "TestAKeysRateSlowsAnyNumberOfCallsAndFailsNone"},
	},
	{
		name: "confirmed-policy-keeps-its-rule", promise: check.Saved,
		mistake: "A policy that store version 5 has confirmed goes on capping bare prefixes.",
		edits:   []edit{{"control/legacy_policies.go", `slices.Concat(m.policies.unsettled(), m.policies.Kept)`, `m.policies.unsettled()`}},
		test:    test{"control", "TestAConfirmedPolicyGetsTodaysFormAndKeepsItsReach"},
	},
	{
		name: "budget-limits-a-write-in-doubt", promise: check.Saved,
		mistake: "The retry budget ends a write whose outcome is unknown.",
		edits:   []edit{{"session/budget.go", `return c.inDoubt() || slices`, `return slices`}},
		test:    test{"session", "TestASpentBudgetStopsNoRepeatRedirectFailoverOrReRead"},
	},
	{
		name: "second-rename-keeps-the-first-date", promise: check.Linearizable,
		mistake: "A new rename of owners passes for old, so a repeat asks no former place.",
		edits:   []edit{{"control/migration.go", `next.RenamedBy = 0`, `_ = next`}},
		test:    test{"control", "TestTheMapDatesEachRenameOfOwnersFromFloor5"},
	},
	{
		name: "restore-outruns-its-notes", promise: check.Gone,
		mistake: "A restore loads owners whose notes it has yet to read.",
		edits:   []edit{{"backup/load.go", `case !p.notes.covers(it.place):`, `case false:`}},
		test:    test{"store/shard", "TestARestoreLoadsTheSameHoweverFewNotesItHolds"},
	},
}
