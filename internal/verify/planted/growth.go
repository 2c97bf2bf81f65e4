package main

import "github.com/lanternway/lethe/internal/verify/check"

var growthBugs = []bug{
	{
		name: "dial-fetches-every-seeds-map", promise: check.Available,
		mistake: "A client that starts fetches the whole map from each of its addresses.",
		edits:   []edit{{"session/refresh.go", `request.Since = wire.HeadOnly`, ``}},
		test:    test{"../client", "TestADialFetchesLessThanOnePlainMap"},
	},
	{
		name: "first-call-is-as-old-as-the-node", promise: check.Available,
		mistake: "The first call on a connection counts as having waited since the node started, so it is refused as late.",
		edits:   []edit{{"io/transport/backlog.go", `b.came = cmp.Or(b.came, woken)`, ``}},
		test:    test{"io/transport", "TestAFirstCallIsNoOlderThanItsConnection"},
	},
	{
		name: "rollback-rereads-all-evidence", promise: check.Available,
		mistake: "Each batch of a rollback reads the evidence of all its owner's erases.",
		edits:   []edit{{"store/erase/audit.go", `const fewErases = 8`, `const fewErases = 1 << 40`}},
		test:    test{"store/shard", "TestNoEntryOfARollbackGrowsWithTheErasesBeforeIt"},
	},
	{
		name: "rollback-proves-names-for-free", promise: check.Available,
		mistake: "A batch of a rollback takes as many rows after a hundred re-keys as after none.",
		edits:   []edit{{"store/barrier/evidence.go", `d.OnQuestion = o.chargeQuestion`, ``}},
		test:    test{"store/shard", "TestAnEntryOfARollbackProvesABoundedNumberOfNames"},
	},
	{
		name: "policy-retraces-every-re-key", promise: check.Available,
		mistake: "A policy takes each row's name back through all past migrations.",
		edits:   []edit{{"store/rekey/cover.go", `case t.step != nil || !exactFrom || !exactTo:`, `case true || !exactFrom || !exactTo:`}},
		test:    test{"store/shard", "TestAPolicyCostsAReadTheSameAfterAnyNumberOfReKeys"},
	},
	{
		name: "erases-outrun-rollback", promise: check.Available,
		mistake: "A rollback never catches up with an owner that goes on erasing.",
		edits:   []edit{{"store/barrier/evidence.go", `audit.Advance(2)`, ``}},
		test:    test{"store/shard", "TestErasesCannotOutrunARollback"},
	},
	{
		name: "audit-trusts-its-own-keys", promise: check.ProvenRollback,
		mistake: "A key that the audit has lost is taken to mean that its scope was never erased.",
		edits:   []edit{{"store/erase/audit.go", `return 0, ok && f.adjoins(scope)`, `return 0, true`}},
		test:    test{"store/shard", "TestALostKeyOfTheAuditIsNotTakenForNoErase"},
	},
	{
		name: "audit-trusts-the-last-audit", promise: check.ProvenRollback,
		mistake: "A second audit skips the evidence that the first one saw.",
		edits:   []edit{{"store/barrier/evidence.go", `audit.Restart()`, ``}},
		test:    test{"store/shard", "TestEachAuditLooksAtAllTheEvidenceAgain"},
	},
	{
		name: "cascade-scans-every-derived-row", promise: check.Available,
		mistake: "Each erase of a namespace looks at all of its owner's derived rows.",
		edits:   []edit{{"store/barrier/descendants.go", `if origin.IsRoot() ||`, `if true ||`}},
		test:    test{"store/shard", "TestAnEraseOfANamespaceLooksOnlyAtItsOwnDescendants"},
	},
	{
		name: "cascade-forgets-earlier-namespaces", promise: check.Gone,
		mistake: "An erase looks for descendants only under its namespace's present name.",
		edits:   []edit{{"store/rekey/scope.go", `origins = withImage(origins, prefix, &s.to, &s.from)`, `_ = prefix`}},
		test:    test{"store/shard", "TestAnEraseOfANamespaceLooksOnlyAtItsOwnDescendants"},
	},
	{
		name: "cascade-forgets-version-2", promise: check.Gone,
		mistake: "An erase of a namespace misses the rows that were derived before the upgrade.",
		edits:   []edit{{"store/barrier/descendants.go", `lists = append(lists, memory.Source{Namespace: origin})`, `lists = []memory.Source{{Namespace: origin}}`}},
		test:    test{"store/shard", "TestOnlyTheFirstEraseLooksAtAllThatVersion2Derived"},
	},
	{
		name: "erased-namespace-is-scanned", promise: check.Available,
		mistake: "A list of an erased namespace judges each of its rows.",
		edits:   []edit{{"store/barrier/erased.go", `revision = p.Unswept`, ``}},
		test:    test{"store/shard", "TestAnErasedNamespaceIsListedWithoutALookAtItsRows"},
	},
	{
		name: "erase-hides-later-arrivals", promise: check.Saved,
		mistake: "A list skips the rows that a re-key has brought into a namespace since its erase.",
		edits:   []edit{{"store/barrier/erased.go", ` && o.Names.standAsAt(p.At)`, ``}},
		test:    test{"store/shard", "TestOlderRowsShowInANamespaceThatWasErasedBeforeTheyMovedThere"},
	},
	{
		name: "resent-put-reads-every-erase", promise: check.Available,
		mistake: "A put that may be resent reads the evidence of every erase of the last minute.",
		edits:   []edit{{"store/shard/resent.go", `if !st.strict() ||`, `if true ||`}},
		test:    test{"store/shard", "TestAResentPutCostsTheSameAfterAnyNumberOfErases"},
	},
	{
		name: "slow-search-starts-over", promise: check.Available,
		mistake: "A slow search scans everything again when one of its results is rewritten, and so never ends.",
		edits:   []edit{{"store/shard/query/shortlist.go", `if l == nil || !s.stillHas(&l.walk) {`, `if true {`}},
		test:    test{"store/shard", "TestASlowScanIsFoundAgainAtACostThatDoesNotGrow"},
	},
	{
		name: "search-keeps-to-its-shortlist", promise: check.Linearizable,
		mistake: "A search that is found again misses the record that should replace one of its results.",
		edits:   []edit{{"store/shard/query/shortlist.go", ` && search.ByRank(best[keep-1], l.last) <= 0`, ``}},
		test:    test{"store/shard", "TestAScanThatIsFoundAgainEqualsAFreshOne"},
	},
	{
		name: "list-by-key-keeps-to-its-shortlist", promise: check.Linearizable,
		mistake: "A page by key that is found again misses the record that should replace one of its own.",
		edits:   []edit{{"store/shard/query/keyorder.go", ` && compareByKey(s.op.Order, edge, at.edge) <= 0`, ` || edge.Key == ""`}},
		test:    test{"store/shard", "TestAPageByKeyThatIsFoundAgainEqualsAFreshOne"},
	},
	{
		name: "page-confirms-expired-namespaces", promise: check.Gone,
		mistake: "A page of namespaces confirms the earlier ones although one of theirs has expired.",
		edits:   []edit{{"store/shard/query/standing.go", `before.until > max(r.present, r.owner.Now)`, `before.until > 0`}},
		test:    test{"store/shard", "TestAPageOfNamespacesConfirmsTheEarlierOnesUnlessOneMayHaveGone"},
	},
	{
		name: "namespaces-keep-to-their-shortlist", promise: check.Linearizable,
		mistake: "A listing that is found again drops a namespace whose newest record has gone.",
		edits:   []edit{{"store/shard/query/shortlist.go", `return missing == 0`, `return true`}},
		test:    test{"store/shard", "TestAScanThatIsFoundAgainEqualsAFreshOne"},
	},
	{
		name: "owners-list-visits-the-expired", promise: check.Available,
		mistake: "A list of owners looks into each whose rows have expired.",
		edits:   []edit{{"store/packed/holders.go", `if r.slot(i).lapses() > now {`, `if true {`}},
		test:    test{"store/shard", "TestListingOwnersPassesOverThoseThatHaveExpired"},
	},
	{
		name: "owners-list-skips-keyed-rows", promise: check.Linearizable,
		mistake: "A list of owners leaves out those whose rows have yet to be converted.",
		edits:   []edit{{"store/shard/query/owners.go", ` || r.converting {`, ` {`}},
		test:    test{"store/shard", "TestOwnersAreListedBeforeTheirRowsAreConverted"},
	},
	{
		name: "walk-sorts-for-every-page", promise: check.Available,
		mistake: "Each of a walk's last pages looks through all writes since the walk began.",
		edits:   []edit{{"store/shard/query/rewrites.go", `known.upTo, fresh = last, nil`, `fresh = nil`}},
		test:    test{"store/shard", "TestAWalksLastPagesCostTheSameAfterAnyNumberOfRewrites"},
	},
	{
		name: "sorted-keys-outlast-a-re-key", promise: check.Linearizable,
		mistake: "A list by key goes by the order from before a re-key, and misses records.",
		edits:   []edit{{"store/index/keys.go", `now.Rules != k.stamp.Rules || `, `k.stamp.Rules == nil || `}},
		test:    test{"store/shard", "TestSortedKeysServeNoOlderSnapshotAndNoOtherNames"},
	},
	{
		name: "sorted-keys-serve-an-older-snapshot", promise: check.Linearizable,
		mistake: "A list by key misses a record that was rewritten after its snapshot was taken.",
		edits:   []edit{{"store/index/keys.go", `if !k.stamp.precedes(&now) { //`, "if now.Revision < k.stamp.Revision {\nreturn k\n} else if !k.stamp.precedes(&now) { //"}},
		test:    test{"store/shard", "TestSortedKeysServeNoOlderSnapshotAndNoOtherNames"},
	},
	{
		name: "sorted-keys-hide-later-writes", promise: check.Linearizable,
		mistake: "A list by key misses what was written since its namespace's keys were sorted.",
		edits:   []edit{{"store/shard/query/sortedkeys.go", `Above: keys.UpTo(),`, `Above: s.owner.LastRevision(),`}},
	},
	{
		name: "sorted-keys-only-grow-at-the-end", promise: check.Linearizable,
		mistake: "Later records go behind the sorted keys, whatever their names.",
		edits:   []edit{{"store/index/keys.go", `at = k.search(source, 0, end, isAfter)`, `at = end`}},
	},
	{
		name: "walk-trusts-its-sorted-rewrites", promise: check.Linearizable,
		mistake: "A walk misses a record that is rewritten again after its rewrites were sorted.",
		edits:   []edit{{"store/shard/query/rewrites.go", `merged(stopsFrom(fresh, from),`, `merged(nil,`}},
		test:    test{"store/shard", "TestSortedRewritesChangeNoPage"},
	},
	{
		name: "one-gap-shuts-out-others", promise: check.Available,
		mistake: "A run of dead rows is not remembered while the owner has a longer one that does not spare this read.",
		edits: []edit{{"store/barrier/gap.go", `gap.Cost > c.known.Cost+c.Gain &&`,
			`gap.Cost > c.known.Cost+c.Gain && !slices.ContainsFunc(c.Known, func(g Gap) bool { return g.Cost >= gap.Cost }) &&`}},
		test: test{"store/shard", "TestRowsThatAPolicyHidesAreCrossedOnce"},
	},
	{
		name: "split-copies-journal", promise: check.Available,
		mistake: "A split copies every note that the backup target lacks.",
		edits:   []edit{{"store/shard/split.go", `layout.ShardWithoutJournal(st.id)`, `layout.Shard(st.id)`}},
		test:    test{"store/shard", "TestNotesThatTheTargetLacksBurdenNoEntry"},
	},
}
