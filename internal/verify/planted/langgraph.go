package main

import "github.com/lanternway/lethe/internal/verify/check"

var langGraphBugs = []bug{
	{
		name: "gateway-skips-the-check-of-its-templates", promise: check.Saved,
		mistake: "A gateway with changed templates answers a search with nothing, although an item was saved there.",
		edits:   []edit{{"edge/gateway/langgraph.go", `c.homeOfPrefix(ctx, body.Prefix, false)`, `c.doors.Templates.homeOfPrefix(body.Prefix, false)`}},
		test:    test{"edge/gateway", "TestAGatewayWithOtherTemplatesIsRefused"},
	},
	{
		name: "restore-forgets-the-templates", promise: check.Saved,
		mistake: "A restored cluster takes a changed list of templates on trust, and that misses its items.",
		edits:   []edit{{"control/restore.go", `plan = m.inheritTemplates(plan)`, ``}},
		test:    test{"control", "TestARestoreTakesOnTheLostClustersTemplates"},
	},
	{
		name: "templates-compared-by-their-first-owner-label", promise: check.Saved,
		mistake: "memories/{tenant}/{user} passes beside memories/{owner}, and misses its items.",
		edits:   []edit{{"control/templates/templates.go", `slices.Equal(a.places, b.places)`, `a.places[0] == b.places[0]`}},
		test:    test{"control/templates", "TestRivalsAgreeWithTryingEveryNamespace"},
	},
	{
		name: "erase-misses-the-owner-label", promise: check.Gone,
		mistake: "An erase of memories/ana gets a receipt, although ana's records lie under memories/{owner}.",
		edits:   []edit{{"store/shard/proof/spelling.go", `label != req.Owner ||`, `label != "" ||`}},
		test:    test{"store/shard", "TestAnEraseThatSpellsOutTheOwnerLabelIsRefused"},
	},
	{
		name: "policy-misses-the-owner-label", promise: check.Gone,
		mistake: "A policy on memories/ana covers none of ana's records under memories/{owner}.",
		edits:   []edit{{"store/barrier/policy.go", ` || p.coversBySpelling(row)`, ``}},
		test:    test{"store/shard", "TestAPolicyThatSpellsOutTheOwnerLabelCoversThatOwner"},
	},
	{
		name: "one-owners-policy-covers-all", promise: check.Saved,
		mistake: "A policy on memories/ana covers every owner's memories/{owner}.",
		edits:   []edit{{"store/barrier/ownerlabel.go", `slices.Contains(s.owners, row.name.Owner)`, `!slices.Contains(s.owners, "")`}},
		test:    test{"store/shard", "TestAPolicyThatSpellsOutTheOwnerLabelCoversThatOwner"},
	},
	{
		name: "run-saves-to-an-erased-owner", promise: check.Gone,
		mistake: "if_owner_epoch misses an owner erase that came right after the read.",
		edits:   []edit{{"store/barrier/since.go", `o.state.MinEpoch > epoch`, `o.state.MinEpoch > epoch+1`}},
		test:    test{"store/shard", "TestOnlyAnOwnerEraseFailsIfOwnerEpoch"},
	},
	{
		name: "delete-fails-another-runs-put", promise: check.Linearizable,
		mistake: "if_owner_epoch counts key erases too.",
		edits:   []edit{{"store/barrier/since.go", `o.state.MinEpoch > epoch`, `o.state.Epoch > epoch`}},
		test:    test{"store/shard", "TestOnlyAnOwnerEraseFailsIfOwnerEpoch"},
	},
	{
		name: "restore-forgets-the-owner-erase", promise: check.Gone,
		mistake: "if_owner_epoch trusts the minimum epoch, which a restore does not bring back.",
		edits:   []edit{{"store/barrier/since.go", `epoch, memory.Time(o.RevisionBase)`, `epoch, memory.Time(0)`}},
		test:    test{"store/shard", "TestARestoreDoesNotHideAnEraseFromAnEpochCondition"},
	},
	{
		name: "run-saves-what-a-namespace-erase-took", promise: check.Gone,
		mistake: "based_on misses a namespace erase that came right after the read.",
		edits:   []edit{{"store/shard/revise.go", `>= missedFrom`, `> missedFrom`}},
		test:    test{"store/shard", "TestAPutFailsIfANamespaceOfItsBasisWasErased"},
	},
	{
		name: "change-revives-what-was-saved-anew", promise: check.Gone,
		mistake: "if_sources_epoch takes any live record of that name for the one that was read.",
		edits:   []edit{{"store/shard/revival.go", `!alive || w.mayHaveBegunAfter(`, `!alive && w.mayHaveBegunAfter(`}},
		test:    test{"store/shard", "TestAChangeIsRefusedOnceItsRecordWentWithASourceAndWasSavedAnew"},
	},
	{
		name: "sources-epoch-refuses-the-old", promise: check.Linearizable,
		mistake: "if_sources_epoch refuses a change of the very record that was read, once an erase has taken any derived one.",
		edits:   []edit{{"store/shard/revival.go", `return began >= erase.TimeOf(`, `return began >= 0*erase.TimeOf(`}},
	},
	{
		name: "retry-revives-a-derived-record", promise: check.Gone,
		mistake: "A resent put is held only against the erases of its own names.",
		edits:   []edit{{"store/shard/resent.go", `w.beforeWindow(written))`, `w.epoch)`}},
		test:    test{"store/shard", "TestAResentPutIsRefusedForAWhileAfterItsRecordWentWithASource"},
	},
	{
		name: "put-follows-a-name-to-another-owner", promise: check.Gone,
		mistake: "if_owner_id is not checked, so a rename just before a put takes it to an owner whose erase its run has not seen.",
		edits:   []edit{{"store/shard/revise.go", `*op.IfOwnerID != w.owner.Place()`, `false`}},
		test:    test{"store/shard", "TestAPutFailsIfItsNameHasGoneToAnotherOwner"},
	},
	{
		name: "change-strips-sources", promise: check.Gone,
		mistake: "A put with keep_sources drops the ancestors of the record that it replaces.",
		edits:   []edit{{"store/shard/revise.go", `if !op.KeepSources {`, `if true {`}},
		test:    test{"store/shard", "TestAChangedRecordKeepsItsSources"},
	},
	{
		name: "change-revives-an-unswept-descendant", promise: check.Gone,
		mistake: "if_sources_epoch sees only the derived records that have been deleted already.",
		edits:   []edit{{"store/erase/since.go", `return len(s.Cascades) > 0 &&`, `return false &&`}},
		test:    test{"store/shard", "TestAChangeIsRefusedBeforeTheSweeperHasReachedItsRecord"},
	},
	{
		name: "row-forgets-a-lost-source", promise: check.Gone,
		mistake: "A row counts as having all its former sources though a put has dropped one.",
		edits:   []edit{{"store/shard/put.go", ` && lineage.Includes(live.Lineage())`, ``}},
		test:    test{"store/shard", "TestACopyGetsBackTheSourcesThatItsItemHasLostOrIsRefused"},
	},
	{
		name: "guard-takes-a-new-item-for-the-old", promise: check.Gone,
		mistake: "A run's guard takes any live record of that name for the one that was read.",
		edits:   []edit{{"store/shard/guard.go", `alive && live.First() <= read.Revision`, `alive`}},
		test:    test{"store/shard", "TestARunPutsBackAPlainItemUnlessItMayHaveGoneWithASource"},
	},
	{
		name: "guard-misses-an-erase-by-key", promise: check.Gone,
		mistake: "A run saves back an item that another has erased since it was read.",
		edits:   []edit{{"store/shard/guard.go", `return nil, g.advising(errItemErased)`, `continue`}},
		test:    test{"store/shard", "TestARunPutsBackNoItemThatAnotherHasErased"},
	},
	{
		name: "own-delete-hides-anothers", promise: check.Gone,
		mistake: "A run's own delete of an item excuses the erases of it that came earlier.",
		edits:   []edit{{"store/erase/others.go", `o.unread > after && `, `o.unread > after && !o.own[o.unread] && `}},
		test:    test{"store/shard", "TestARunsOwnDeleteExcusesOnlyItself"},
	},
	{
		name: "own-delete-hides-a-hits-source", promise: check.Gone,
		mistake: "A run's own delete of a search's hit excuses the erase of a source that the hit had lost.",
		edits:   []edit{{"store/shard/guard_deletes.go", ` && live.HasSourcesOf(read.Revision)`, ``}},
		test:    test{"store/shard", "TestARunsOwnDeleteDoesNotExcuseTheEraseOfASourceThatTookNothingAlong"},
	},
	{
		name: "any-name-counts-as-returned", promise: check.Gone,
		mistake: "A name that a re-key has given to another record is taken to have returned to its own.",
		edits:   []edit{{"store/rekey/era.go", `h.Origin(current) == origin.Source()`, `current.Owner == origin.Owner`}},
		test:    test{"store/shard", "TestARunIsRefusedOnceANameThatItReadIsAnotherRecords"},
	},
	{
		name: "a-get-hides-its-names-erase", promise: check.Gone,
		mistake: "A get tells of no erase of its name, so a run that began before its thread's delete saves.",
		edits:   []edit{{"store/shard/query/query.go", `if op.ErasedWithin > 0 {`, `if false {`}},
		test:    test{"store/shard", "TestAGetTellsTheLastEraseOfItsName"},
	},
	{
		name: "resent-put-known-for-a-minute", promise: check.Gone,
		mistake: "A put without an id that is tried again minutes after an erase passes for a new one.",
		edits:   []edit{{"store/shard/resent.go", `-10 * time.Minute`, `-time.Minute`}},
		test:    test{"store/shard", "TestAResentPutIsRefusedForTenMinutesAfterAnErase"},
	},
	{
		name: "guard-misses-its-own-batch", promise: check.Gone,
		mistake: "A batch erases a source that an item has lost, and then saves the item's copy.",
		edits:   []edit{{"store/shard/guard.go", `g.deleted[g.names().Origin(name)] || `, ``}},
		test:    test{"store/shard", "TestNoBatchDeletesASourceAndSavesItsCopy"},
	},
	{
		name: "a-read-hides-the-owners-erase", promise: check.Gone,
		mistake: "A read does not say when its owner was erased, so a run that began before that saves.",
		edits:   []edit{{"store/shard/query/query.go", `return r.owner.ErasedAt()`, `return 0`}},
		test:    test{"store/shard", "TestAReadTellsWhenItsOwnerWasErased"},
	},
	{
		name: "guard-follows-a-reused-name", promise: check.Gone,
		mistake: "A run's read is taken for that of the record to which a later re-key has given its name.",
		edits:   []edit{{"store/rekey/era.go", `side == New && twin != n`, `side == New && twin == n`}},
		test:    test{"store/shard", "TestARunIsRefusedOnceANameThatItReadIsAnotherRecords"},
	},
	{
		name: "a-clocks-step-ages-an-erase", promise: check.Gone,
		mistake: "An erase's age is taken from its stamp, so after a step of the clocks a run that began before it saves.",
		edits:   []edit{{"node/erased_at.go", `present.Sub(e.stamped)-clock.MaxSpread`, `present.Sub(e.stamped)-0*clock.MaxSpread`}},
		test:    test{"node", "TestNoClockOrLeaderMovesAnOwnersErase"},
	},
	{
		name: "a-read-names-no-owner", promise: check.Gone,
		mistake: "A search's reply lacks the owner's id, so a run that searched under one name can save under another after an erase.",
		edits:   []edit{{"edge/gateway/convert.go", `len(r.Memories)), Epoch: r.Epoch, OwnerID: r.OwnerID,`, `len(r.Memories)), Epoch: r.Epoch,`}},
		test:    test{"edge/gateway", "TestEveryReadGivesOneIDForAllOfAnOwnersNames"},
	},
}
