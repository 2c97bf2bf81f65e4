package main

import "github.com/lanternway/lethe/internal/verify/check"

var limitBugs = []bug{
	{
		name: "withheld-write-refused", promise: check.Linearizable,
		mistake: "A node with no room for a write's reply says that it refused the write.",
		edits: []edit{{"io/transport/answer.go",
			`if wire.OnlyReads(request) {`,
			`if true {`}},
		test: test{"io/transport", "TestWithoutRoomLargeFramesAreRefusedAndTheRestGoOn"},
	},
	{
		name: "served-client-evicted", promise: check.Available,
		mistake: "A full server cuts off a client that is waiting for the server.",
		edits: []edit{{"io/ration/room.go",
			`since != 0 && since < before`,
			`since < before`}},
		test: test{"io/ration", "TestAFullRoomPutsOutThoseWhoKeepItWaiting"},
	},
	{
		name: "disk-read-on-the-loop", promise: check.Available,
		mistake: "A read that waits for the disk keeps the goroutine that serves all connections.",
		edits: []edit{{"io/transport/answer.go",
			`a.worker.MayWait()`,
			``}},
		test: test{"io/transport", "TestAHandlerThatWaitsForTheDiskLeavesTheLoopAtOnce"},
	},
}
