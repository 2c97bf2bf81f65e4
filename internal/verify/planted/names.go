package main

import "github.com/lanternway/lethe/internal/verify/check"

var nameBugs = []bug{
	{
		name: "live-name-follows-records", promise: check.Saved,
		mistake: "An erase of a live namespace also covers the records that have left it.",
		edits:   []edit{{"store/barrier/rules.go", `if at.Exact {`, `if false {`}},
	},
	{
		name: "retired-namespace-stays-put", promise: check.Gone,
		mistake: "An erase of a retired namespace covers only what is stored there now.",
		edits:   []edit{{"store/shard/aim.go", `rekey.Era(w.aim.Era)`, `max(rekey.Era(w.aim.Era), w.names().Era())`}},
	},
	{
		name: "dead-names-keep-a-namespace-live", promise: check.Gone,
		mistake: "The new form of a retired name counts as in use, so an erase of its namespace covers nothing.",
		edits:   []edit{{"store/rekey/frozen_census.go", `if c.live(source, i) {`, `if true {`}},
		test:    test{"store/shard", "TestNamesThatNoRecordCanHaveKeepNoNamespaceLive"},
	},
	{
		name: "evidence-forgets-the-era", promise: check.ProvenRollback,
		mistake: "An erase leaves evidence that a rollback reads by store version 2's rule.",
		edits:   []edit{{"store/erase/evidence.go", `if !at.Exact {`, `if true {`}},
		test:    test{"store/shard", "TestALiveNamespaceCoversWhatAReadOfItShows"},
	},
	{
		name: "retired-name-reused", promise: check.Gone,
		mistake: "A migration may give a retired name to other records.",
		edits: []edit{
			{"control/names.go", `Reuses(mapping); reuses {`, `Reuses(mapping); reuses && false {`},
			{"control/check_names.go", `Revives(mapping); revives {`, `Revives(mapping); revives && false {`},
			{"store/migrate/forward.go", `return names.Takes(m, name)`, `return false`},
		},
	},
	{
		name: "retired-owner-given-away", promise: check.Gone,
		mistake: "A migration may give an owner's retired name to a stranger, though that owner has memories.",
		edits:   []edit{{"store/rekey/reuse.go", `case m.owners && h.renamesOwners():`, `case false:`}},
		sign:    sign{"a retired name went to a stranger", "would give a retired name to a stranger"},
	},
	{
		name: "ambiguous-erase-acknowledged", promise: check.Gone,
		mistake: "An erase by a name that store version 2 reused picks one of its meanings.",
		edits:   []edit{{"store/shard/proof/frozen_meaning.go", `prover{r}.checkMeaning(o, req, op), `, ``}},
		test:    test{"store/shard", "TestANameThatVersion2ReusedIsLiveOrRefused"},
	},
	{
		name: "withdrawn-namespace-erased-in-vain", promise: check.Gone,
		mistake: "An erase of a namespace that a rollback has emptied is acknowledged, and covers nothing.",
		edits:   []edit{{"store/rekey/erasure.go", `(withdrawn || h.rows`, `(withdrawn && false || h.rows`}},
		test:    test{"store/shard", "TestANamespaceThatARollbackLeftIsNotRefusedForItsOwnersSize"},
	},
	{
		name: "proof-forgets-an-earlier-meaning", promise: check.Gone,
		mistake: "A leader logs an erase although a record that its name once meant would be left.",
		edits:   []edit{{"store/shard/proof/doubts.go", `if others == nil {`, `if true {`}},
		test:    test{"store/shard", "TestErasesAndPoliciesMeanWhatTheDocsSay"},
	},
	{
		name: "unvetted-rekey-trusted", promise: check.Gone,
		mistake: "An erase by an owner's retired name overlooks whom store version 2 took that name from.",
		edits:   []edit{{"store/rekey/history.go", `vetted: rename.Vetted`, `vetted: true`}},
		test:    test{"store/shard", "TestAWithdrawnOwnersNameThatAnotherHadIsInDoubtAtFloor2"},
	},
	{
		name: "proof-skips-derived-records", promise: check.Saved,
		mistake: "An erase's proof looks at no record that is only derived from its namespace.",
		edits:   []edit{{"store/shard/proof/doubts.go", `found.among = append(found.among, derivedFrom(memory.Source{Namespace: ns}))`, ``}},
		test:    test{"store/shard", "TestErasesAndPoliciesMeanWhatTheDocsSay"},
	},
	{
		name: "proof-ignores-the-log", promise: check.Saved,
		mistake: "An erase is proved without the puts that wait ahead of it in the log.",
		edits:   []edit{{"node/write/hold.go", `slices.ContainsFunc(w.Ops, saves)`, `slices.ContainsFunc(w.Ops[:0], saves)`}},
		test:    test{"node", "TestAnEraseIsProvedAgainstThePutsAheadOfIt"},
	},
	{
		name: "get-retires-names-early", promise: check.Linearizable,
		mistake: "A lone get takes a migration's new names for retired once its rollback begins, while other reads use them until it ends.",
		edits: []edit{
			{"store/shard/read.go", `query.Shard{Rules:`, `query.Shard{Phase: s.work.Migration.Phase, Rules:`},
			{"store/shard/query/query.go", `type Shard struct {`, "type Shard struct {\nPhase wire.Phase"},
			{"store/shard/query/query.go", `type reading struct {`, "type reading struct {\nphase wire.Phase"},
			{"store/shard/query/query.go", `rd.reader = r`, `rd.reader, rd.phase = r, s.Phase`},
			{"store/shard/query/query.go", `return r.rules.CheckName(r.req.NameOf(op))`, "name := r.req.NameOf(op)\n\t\tif open := r.view.Names.Open(); open != nil && r.phase != wire.Move && len(r.req.Ops) == 1 && open.Side(name) == rekey.New {\n\t\t\treturn memory.Errorf(memory.NameRetired, \"a migration has retired this name\")\n\t\t}\n\t\treturn r.rules.CheckName(name)"},
		},
	},
	{
		name: "policy-proved-for-some-owners", promise: check.Gone,
		mistake: "A policy's proof leaves out the owners whom a re-key selects.",
		edits:   []edit{{"store/rekey/policy.go", `[]bool{false, true}`, `[]bool{false}`}},
		test:    test{"store/shard", "TestErasesAndPoliciesMeanWhatTheDocsSay"},
	},
	{
		name: "policy-follows-backwards", promise: check.Saved,
		mistake: "A policy covers records that had left its namespace before it was set.",
		edits:   []edit{{"control/names.go", `Commits: m.commits(),`, `Commits: 0,`}},
		test:    test{"control", "TestAPolicyKeepsItsMeaningUntilItIsDeleted"},
	},
	{
		name: "policy-stays-behind", promise: check.Gone,
		mistake: "A policy loses the records that a migration takes out of its namespace.",
		edits:   []edit{{"store/rekey/cover.go", `i >= commits || slices.Contains(steps`, `i < commits && slices.Contains(steps`}},
	},
	{
		name: "twinless-names-taken-for-retired", promise: check.Saved,
		mistake: "A namespace counts as retired although the re-key's new names lie in it too.",
		edits:   []edit{{"store/rekey/meaning.go", `return !s.toRows.meets(&own),`, `return true,`}},
		test:    test{"store/rekey", "TestNoShortNameContradictsWhatANamespaceMeans"},
	},
	{
		name: "stale-aim-applies", promise: check.Gone,
		mistake: "An erase applies as its leader aimed it, although a re-key has come between.",
		edits:   []edit{{"store/shard/aim.go", `st.aim != nil && (`, `false && (`}},
		test:    test{"store/shard", "TestAnEraseThatARekeyOvertakesIsProvedAnew"},
	},
	{
		name: "pattern-erased-in-vain", promise: check.Gone,
		mistake: "An erase of chats/*/turns gets a receipt, and covers nothing.",
		edits:   []edit{{"store/shard/proof/spelling.go", `if wildcard == "" {`, `if wildcard != "?" {`}},
		test:    test{"store/shard", "TestAnEraseByAPatternIsRefused"},
	},
	{
		name: "raise-overlooks-a-policy-in-doubt", promise: check.Saved,
		mistake: "The store floor rises to 5 although a stored policy may cap other records than it means.",
		edits:   []edit{{"control/floors.go", "if m.awaitsPolicies(f.Fleet) {\n\t\treturn", "if false {\n\t\treturn"}},
		test:    test{"control", "TestTheLeaderRestatesAStoredPolicyThatIsInNoDoubt"},
	},
	{
		name: "upgrade-drops-a-waiting-policy", promise: check.Gone,
		mistake: "The restatement of an older policy takes away the one that waits to replace it.",
		edits:   []edit{{"control/legacy_policies.go", `if p.Namespace == ns {`, `if p.Namespace == ns && (slices.Contains(ps.Ordered.Active, p) || !slices.ContainsFunc(ps.Ordered.Active, in(ns))) {`}},
		test:    test{"control", "TestAnUpgradeLeavesPoliciesWaitingForTheirFloor"},
	},
	{
		name: "confined-key-follows-a-name", promise: check.Saved,
		mistake: "A confined key's erase follows a retired name to another tenant.",
		edits:   []edit{{"store/shard/rules/reach.go", `permit.MayReach(current)`, `permit.MayReach(req.Owner + current[:0])`}},
		test:    test{"node", "TestAConfinedKeyErasesNoOtherTenant"},
	},
}
