package main

import "github.com/lanternway/lethe/internal/verify/check"

// What passes for something else: a copy of a directory or of a call, a stranger's node, an expired certificate.
var copyBugs = []bug{
	{
		name: "copy-of-the-target-confirms", promise: check.Gone,
		mistake: "A node takes a copy of the backup target for the target.",
		edits:   []edit{{"backup/identity.go", `err == nil && found.Contradicts(known)`, `false && found.Contradicts(known)`}},
		test:    test{"node", "TestNoEraseIsConfirmedAtAStaleCopyOfTheTarget"},
	},
	{
		name: "adoption-hides-its-gap", promise: check.Gone,
		mistake: "An adopted copy that has missed the last erases looks complete.",
		edits: []edit{
			{"store/shard/backup.go", `order.Adoptions != w.Adoptions`, `false`},
			{"backup/evidence.go", `err != nil || end.adopted`, `err != nil || end.adopted || true`},
		},
		test: test{"node", "TestAnAdoptedCopyBringsBackNothingThatItHasMissed"},
	},
	{
		name: "stopped-shard-hides-its-gap", promise: check.Gone,
		mistake: "A journal that has not gone on at an adopted copy looks complete.",
		edits:   []edit{{"backup/evidence.go", `err != nil || end.adopted`, `err != nil || end.adopted || true`}},
		test:    test{"backup", "TestEachJournalMustGoOnAtAnAdoptedCopyUnlessItBeginsThere"},
	},
	{
		name: "leader-alone-vouches-for-the-target", promise: check.Gone,
		mistake: "A leader confirms an erase that no other replica has seen at the target.",
		edits:   []edit{{"node/evidence/sight.go", `roster.HasQuorum(agrees)`, `slices.ContainsFunc(roster.Voters, agrees)`}},
		test:    test{"node", "TestNoEraseIsConfirmedAtAClone"},
	},
	{
		name: "target-put-back-hides-its-gap", promise: check.Gone,
		mistake: "A shard that finds its target put back leaves no mark of what is missing.",
		edits:   []edit{{"backup/watch.go", `err == nil && found.mark < w.Shipped`, `false`}},
		test:    test{"node", "TestATargetThatIsPutBackIsRefusedUntilItIsAdopted"},
	},
	{
		name: "lone-node-serves-before-it-has-looked", promise: check.Gone,
		mistake: "A lone node serves while it compares its store with the target.",
		edits:   []edit{{"node/lone.go", `holdsCalls.Store(n.vetting.owed)`, `holdsCalls.Store(false)`}},
		test:    test{"node", "TestALoneNodeWaitsForItsTargetAfterAReboot"},
	},
	{
		name: "leap-spares-no-backup", promise: check.Saved,
		mistake: "A start with the clocks ahead deletes the backup from before.",
		edits:   []edit{{"control/leaps.go", `l.Spares = last`, `l.Spares = 0`}},
		test:    test{"node", "TestTheBackupFromBeforeALeapStaysForOneRetentionOfRunning"},
	},
	{
		name: "leap-keeps-its-deadlines", promise: check.Gone,
		mistake: "A restore that undoes a leap keeps the deadlines that the wrong clocks have set.",
		edits:   []edit{{"backup/leap.go", `leaptBy(ceiling.Leaps, n.Time)`, `leaptBy(nil, n.Time)`}},
		test:    test{"node", "TestWhatWasShortenedAndRanOutAfterALeapStaysOut"},
	},
	{
		name: "only-replicas-look-at-the-target", promise: check.Gone,
		mistake: "No node outside a shard looks for its evidence.",
		edits:   []edit{{"node/evidence/sight.go", "	s.tellOutsider(w, now)\n", ""}},
		test:    test{"node", "TestNoEraseIsUndoneThoughAllOfItsReplicasSeeOneClone"},
	},
	{
		name: "stale-copy-takes-over", promise: check.Saved,
		mistake: "A lone node's copy serves although its original has gone on.",
		edits:   []edit{{"io/server/copies.go", `behind || !current,`, `behind || !current && false,`}},
		test:    test{"io/server", "TestALoneNodeRefusesACopyThatHasBeenOvertaken"},
	},
	{
		name: "link-hides-a-copy", promise: check.Saved,
		mistake: "A lone node takes a copy for its original, since a link gives both one path.",
		edits:   []edit{{"io/server/copies.go", `return filepath.EvalSymlinks(path)`, `return path, nil`}},
		test:    test{"io/server", "TestALoneNodeRefusesAnOriginalThatALinkHadLeft"},
	},
	{
		name: "empty-renewal-forgotten", promise: check.Gone,
		mistake: "A read that found nothing to renew is not remembered, so its copy renews.",
		edits:   []edit{{"store/shard/renew.go", ` && !r.unfinished }`, ` }`}},
		test:    test{"node", "TestASpareCopyOfAReadRenewsNothingThoughItsPageWasEmpty"},
	},
	{
		name: "backup-keeps-the-room", promise: check.Available,
		mistake: "A backup's snapshot keeps touches from their room for as long as it runs.",
		edits:   []edit{{"node/upkeep/backup.go", `job.snapshot != nil && r.keeper.node.Space().NeedsRoom`, `false`}},
		test:    test{"node", "TestASmallTouchPassesWhileABackupHoldsTheGarbage"},
	},
	{
		name: "reads-outrun-their-index", promise: check.Available,
		mistake: "A read behind a long backlog of evidence does not wait for its index, and is refused for another owner's note.",
		edits:   []edit{{"node/evidence/overdue.go", ` && s.indexOverdue():`, ` && false:`}},
		test:    test{"node", "TestAReadWaitsOnlyForItsOwnersEvidenceInALongBacklog"},
	},
}
