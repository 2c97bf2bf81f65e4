package main

import "github.com/lanternway/lethe/internal/verify/check"

var closingUndone = sign{"a restore undid a closing or a reopening", "restore: an owner is closed until"}

var closingBugs = []bug{
	{
		name: "import-passes-a-closing", promise: check.Gone,
		mistake: "A closed owner refuses only plain puts.",
		edits:   []edit{{"wire/closing.go", `op.Kind == Put ||`, `op.Kind == Put && op.Line == nil ||`}},
	},
	{
		name: "effect-passes-a-closing", promise: check.Gone,
		mistake: "A put is held only against the closing that its leader saw.",
		edits:   []edit{{"store/shard/closing.go", `end != 0 &&`, `end != 0 && (w.look.Effect == nil || w.effect.ownerStands) &&`}},
		test:    test{"store/shard", "TestAPutThatWasLookedAtBeforeAClosingIsRefused"},
	},
	{
		name: "erase-shortens-a-closing", promise: check.Gone,
		mistake: "An erase sets the end of the closing, whatever that was.",
		edits:   []edit{{"store/shard/closing.go", `max(w.time, w.owner.ClosedUntil())`, `w.time`}},
	},
	{
		name: "closing-never-ends", promise: check.Saved,
		mistake: "An owner stays closed past its deadline.",
		edits:   []edit{{"store/barrier/closing.go", `o.state.ClosedUntil <= o.Now`, `false`}},
	},
	{
		name: "closing-leaves-no-evidence", promise: check.Gone,
		mistake: "The note of an erase does not tell of its closing.",
		edits:   []edit{{"store/shard/closing.go", `w.notes.Closing(end)`, ``}},
		sign:    closingUndone,
	},
	{
		name: "restore-closes-a-reopened-owner", promise: check.Saved,
		mistake: "A restore takes the closing in the backup, whatever the notes say.",
		edits:   []edit{{"backup/load.go", `if l.closedUntil == 0 {`, `if true {`}},
		test:    test{"store/shard", "TestARestoreHasTheClosingsAsTheyAreNow"},
	},
	{
		name: "proof-believes-its-request", promise: check.Gone,
		mistake: "A proof names what the request does, although its id was another request's first.",
		edits:   []edit{{"store/shard/statement.go", `, name.Owner != "" && !o.Aimed(e, name.Namespace, name.Key)`, ``}},
		test:    test{"node", "TestAReusedIDGetsNoProofOfAnEraseThatNeverWas"},
	},
	{
		name: "key-signs-before-the-target-has-it", promise: check.Saved,
		mistake: "Nodes sign with a key that a restored cluster would not list.",
		edits:   []edit{{"control/signing.go", `if !s.Unsent {`, `if true {`}},
		test:    test{"node", "TestANewKeySignsOnlyOnceARestoreWouldListIt"},
	},
}
