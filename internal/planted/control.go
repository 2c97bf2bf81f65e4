package main

import "github.com/lanternway/lethe/internal/check"

var controlBugs = []bug{
	{
		name: "names-clipped-only-when-applied", promise: check.Available,
		mistake: "The control group logs a lease's names whole, in a command of any size.",
		edits: []edit{
			{"control/bounds.go", `Lease: lease.Clip(call.Lease)}`, `Lease: []*wire.LeaseRequest{call.Lease, lease.Clip(call.Lease)}[0]}`},
			{"control/bounds.go", `size > maxCallBytes {`, `false {`},
		},
		test: test{"control", "TestAFloodOfLongNamesLeavesRoomForOtherKeys"},
	},
	{
		name: "one-key-takes-every-lease", promise: check.Available,
		mistake: "A key gets leases until the table is full.",
		edits: []edit{{"lease/share.go",
			`if key == "" {`,
			`if true {`}},
		test: test{"control", "TestOneKeyGetsAtMostHalfOfTheLeases"},
	},
	{
		name: "unsendable-entry-kept", promise: check.Available,
		mistake: "A replica keeps an entry that it can send to nobody.",
		edits: []edit{{"raftlog/unsendable.go",
			`size > wire.MaxFrameBytes {`,
			`size > wire.MaxFrameBytes && false {`}},
		test: test{"node", "TestAControlGroupThatLoggedTooLargeAnEntryRecovers"},
	},
	{
		name: "oversize-reply-dropped", promise: check.Available,
		mistake: "A reply that fits no frame ends the connection without a word.",
		edits: []edit{{"transport/answer.go",
			`len(frame) > wire.MaxFrameBytes {`,
			`false {`}},
		test: test{"transport", "TestWhatFitsNoFrameIsAnErrorToItsCaller"},
	},
}
