package main

import "github.com/lanternway/lethe/internal/verify/check"

// What a gateway leaves out to be quick.
var doorBugs = []bug{
	{
		name: "known-head-keeps-its-values", promise: check.Saved,
		mistake: "A head like an earlier one gets that one's key and id.",
		edits:   []edit{{"io/httpserver/known.go", `header[field.key] = []string{value}`, ``}},
		test:    test{"io/httpserver", "TestAHeadMeansTheSameAfterAnyOthers"},
	},
	{
		name: "known-head-is-changed", promise: check.Saved,
		mistake: "A later head writes its values into the header that an earlier request still has.",
		edits:   []edit{{"io/httpserver/known.go", `header, shared = maps.Clone(header), false`, `_, shared = maps.Clone(header), false`}},
		test:    test{"io/httpserver", "TestAHeadMeansTheSameAfterAnyOthers"},
	},
	{
		name: "page-repeats-a-namespace", promise: check.Linearizable,
		mistake: "Every memory of a page is shown in the first one's namespace.",
		edits:   []edit{{"edge/api/records.go", ` && r.Namespace == last.Namespace`, ``}},
		test:    test{"edge/api", "TestRecordsAreWrittenAsTheirMemories"},
	},
	{
		name: "gateway-swallows-the-nodes-panic", promise: check.Linearizable,
		mistake: "A node goes on after a panic in a call from its own gateway.",
		edits:   []edit{{"io/transport/shortcut.go", `defer endAtPanic()`, ``}},
		test:    test{"io/transport", "TestAPanicBehindAShortcutEndsTheProcess"},
	},
	{
		name: "hung-commit-holds-the-caller", promise: check.Available,
		mistake: "A node's own gateway waits for a shard whose disk hangs, and asks no other replica.",
		edits:   []edit{{"node/read/read.go", `if !req.Node.OnCaller() {`, `if true {`}},
		test:    test{"node", "TestACommitThatHangsHoldsNoCallerInsideTheNode"},
	},
}
