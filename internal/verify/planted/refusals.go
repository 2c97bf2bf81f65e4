package main

import "github.com/lanternway/lethe/internal/verify/check"

var refusalBugs = []bug{
	{
		name: "leaders-refusal-not-remembered", promise: check.Linearizable,
		mistake: "A refusal's entry settles the call, and stores nothing for its repeat.",
		edits:   []edit{{"store/shard/refusal.go", `st.remember(req, response)`, ``}},
		test:    test{"store/shard", "TestTheLogRemembersAnyRefusalWithoutItsNames"},
	},
	{
		name: "refusal-replaces-an-outcome", promise: check.Saved,
		mistake: "A refusal's entry overwrites the outcome of an attempt that has applied.",
		edits:   []edit{{"store/shard/refusal.go", `err != nil || earlier != nil`, `err != nil && earlier != nil`}},
		test:    test{"store/shard", "TestARefusalThatIsOvertakenInTheLogSettlesNothing"},
	},
	{
		name: "key-cursor-takes-the-other-name", promise: check.Linearizable,
		mistake: "A walk by key goes on from a name in the layout that it is not shown in.",
		edits:   []edit{{"store/shard/query/keyorder.go", `!fits || shown != name`, `!fits && shown != name`}},
		test:    test{"store/shard", "TestAWalkByKeyDoesNotGoOnUnderItsNamespacesOtherName"},
	},
	{
		name: "walk-by-prefix-outlasts-a-rekey", promise: check.Gone,
		mistake: "A walk through a tenant's owners goes on after a re-key has taken some out of the prefix, so its erase misses them.",
		edits:   []edit{{"store/rekey/owners.go", `enters && s.rolledBack() || leaves && s.committed()`, `enters && s.rolledBack() && leaves`}},
		test:    test{"store/rekey", "TestARekeyCrossesAPrefixWhenItsOwnersMayChange"},
	},
	{
		name: "models-are-compared", promise: check.Linearizable,
		mistake: "A scan ranks embeddings of another model.",
		edits:   []edit{{"store/search/nearest.go", `if n.IsOtherModel(string(model)) {`, `if false {`}},
		test:    test{"store/shard", "TestSearchAmongEmbeddingsOfAnotherModelIsRefused"},
	},
	{
		name: "index-forgets-models", promise: check.Linearizable,
		mistake: "An index notices another model only among the few embeddings that it fetches.",
		edits:   []edit{{"store/index/embeddings.go", `r.Misfit = search.Misfit{Model: b.model}`, ``}},
		test:    test{"store/index", "TestAnIndexKnowsEachRecordsModel"},
	},
	{
		name: "rekey-hands-owners-over-unasked", promise: check.Fenced,
		mistake: "A re-key into a part of a prefix is taken for a sale to whoever has a key for it.",
		edits:   []edit{{"control/keys.go", `mayBeMeant && slices.Contains(handTo, k.OwnerPrefix)`, `mayBeMeant && len(handTo) >= 0`}},
		test:    test{"control", "TestARekeyHandsOwnersToATenantOnlyOnTheOperatorsWord"},
	},
}
