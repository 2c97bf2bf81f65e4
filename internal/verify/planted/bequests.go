package main

import "github.com/lanternway/lethe/internal/verify/check"

var bequestBugs = []bug{
	{
		name: "bequest-omits-long-validities", promise: check.Gone, sign: earlyErase,
		mistake: "A leader tells its successor that all its replies had the usual validity.",
		edits:   []edit{{"store/horizon/bequest.go", `left > b.ForAll {`, `left > b.ForAll && false {`}},
	},
	{
		name: "bequest-omits-the-inheritance", promise: check.Gone,
		mistake: "A leader that has only just taken over passes on nothing of its predecessor's replies.",
		edits:   []edit{{"store/horizon/bequest.go", `max(s.clearForAllAt()-now, assumed+drift)`, `assumed + drift`}},
		test:    test{"store/horizon", "TestASuccessorWaitsForJustWhatRemains"},
	},
	{
		name: "bequest-counts-for-any-term", promise: check.Gone, sign: earlyErase,
		mistake: "A new leader trusts an old bequest, though another has led since.",
		edits:   []edit{{"store/horizon/horizon.go", `s.inheritance.term == s.follows`, `s.inheritance.term != 0`}},
	},
	{
		name: "former-leader-grants-on", promise: check.Gone,
		mistake: "A read that is served after the bequest still gets all the validity that it asks for.",
		edits:   []edit{{"store/horizon/horizon.go", `granted = min(granted, assumed)`, ``}},
		test:    test{"store/horizon", "TestAReadThatOutlastsItsTermGetsNoMoreThanWasBequeathed"},
	},
	{
		name: "split-omits-the-inheritance", promise: check.Gone,
		mistake: "The child of a split knows nothing of the replies of its parent's former leader.",
		edits:   []edit{{"store/horizon/bequest.go", `inheritance{term, s.clearForAllAt()}`, `inheritance{term, 0}`}},
		test:    test{"store/horizon", "TestAChildWaitsForWhatItsParentWould"},
	},
}
