package main

import "github.com/lanternway/lethe/internal/verify/check"

var confirmationBugs = []bug{
	{
		name: "receipt-skips-the-horizon", promise: check.Gone,
		mistake: "A receipt says erased while a reply with the record is still valid.",
		edits:   []edit{{"node/receipt.go", `n.loop.At(confirmAt,`, `n.loop.At(min(confirmAt, now),`}},
		test:    test{"node", "TestAGuessedReceiptWaitsForEarlierReplies"},
	},
	{
		name: "receipt-skips-the-target", promise: check.Gone,
		mistake: "A receipt says erased while a restore would undo its erase.",
		edits:   []edit{{"backup/journal.go", `oldest.Time <= at`, `oldest.Time < at`}},
		test:    test{"node", "TestAGuessedReceiptWaitsForTheBackupTarget"},
	},
	{
		name: "deleted-replica-confirms", promise: check.Gone,
		mistake: "A replica whose state is gone takes its lack of a journal for the end of backups, and acknowledges the erases that wait.",
		edits:   []edit{{"node/evidence/await.go", `case !s.shard.State().Founded():`, `case false:`}},
		test:    test{"node", "TestAReplicaThatLosesItsStateConfirmsNoErase"},
	},
	{
		name: "late-read-renews", promise: check.Gone,
		mistake: "A read renews however long it has waited in a gateway.",
		edits:   []edit{{"session/relay.go", `last = min(last, r.notAfter(c), c.session.clock.at(r.start).Add(wire.ReadRemembered-wire.ClockSlack))`, `last = max(last, r.notAfter(c))`}},
		test:    test{"session", "TestARelayedReadRenewsOnlyWhileAWriteCouldApply"},
	},
	{
		name: "repeated-forget-looks-anew", promise: check.Linearizable,
		mistake: "The repeat of forget_memory answers by what it finds after its own erase.",
		edits:   []edit{{"edge/toolbox/tools.go", `if !missing {`, `if true {`}},
		test:    test{"edge/gateway", "TestARepeatedForgetGivesItsFirstResult"},
	},
	{
		name: "full-entry-fits-no-mail", promise: check.Available,
		mistake: "An entry that just fills a frame is neither dropped nor sent.",
		edits:   []edit{{"raft/link/link.go", `len(frame) > wire.MaxMailBytes`, `len(frame) > wire.MaxFrameBytes`}},
		test:    test{"node", "TestAControlGroupThatLoggedTooLargeAnEntryRecovers"},
	},
	{
		name: "loss-without-agreement", promise: check.Saved,
		mistake: "A node bars another on the word of an older command, which passes by the list.",
		edits:   []edit{{"node/loss.go", `case call.Loss == nil:`, "case call.Loss == nil:\nreturn nil\ncase false:"}},
		test:    test{"io/server", "TestRefusedDeclareLostChangesNothing"},
	},
	{
		name: "sources-epoch-ignored", promise: check.Gone,
		mistake: "A put with if_sources_epoch brings back a record that went with its source.",
		edits:   []edit{{"store/shard/revise.go", `if op.IfSourcesEpoch == nil ||`, `if true ||`}},
	},
}
