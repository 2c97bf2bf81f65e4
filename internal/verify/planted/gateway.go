package main

import "github.com/lanternway/lethe/internal/verify/check"

const pausedGatewayTest = "TestARequestThatWaitedInAPausedGatewayIsRefused"

var gatewayBugs = []bug{
	{
		name: "question-for-a-repeat-applies", promise: check.Saved,
		mistake: "A put that only asks for its first result is saved, without an embedding.",
		edits:   []edit{{"session/request.go", `j.NotAfter = 1 //`, `j.NotAfter = 0 //`}},
		test:    test{"edge/gateway", "TestARepeatGetsItsFirstResultThoughTheEmbedderIsDown"},
	},
	{
		name: "mcp-ends-with-its-input", promise: check.Saved,
		mistake: "lethe mcp drops the calls that are under way when its input ends.",
		edits:   []edit{{"edge/toolbox/stdio.go", ` && len(s.unanswered) == 0`, ``}},
		test:    test{"edge/toolbox", "TestEveryCallIsAnsweredAfterTheInputHasEnded"},
	},
	{
		name: "late-copy-counts-from-now", promise: check.Gone,
		mistake: "A write's time counts from when a gateway turns to it, however long it has waited.",
		edits: []edit{{"session/relay.go",
			`start = min(start, r.start)`,
			`start = max(start, r.start)`}},
	},
	{
		name: "dated-when-read", promise: check.Gone,
		mistake: "A request is dated by the read that found it.",
		edits: []edit{{"io/arrival/conn.go",
			`c.headAt.Store(emptyAt)`,
			`c.headAt.Store(c.readAt)`}},
		test: test{"edge/gateway", pausedGatewayTest},
	},
	{
		name: "accept-queue-forgotten", promise: check.Gone,
		mistake: "A connection counts as new when it is accepted.",
		edits: []edit{{"io/arrival/listener.go",
			`newConn(l, socket, l.emptyAt)`,
			`newConn(l, socket, l.clock())`}},
		test: test{"edge/gateway", pausedGatewayTest},
	},
	{
		name: "read-ahead-redated", promise: check.Gone,
		mistake: "A request that waits in the server's buffer is dated by bytes that came after it.",
		edits: []edit{{"io/arrival/conn.go",
			`if !c.serving.Load() {`,
			`if true {`}},
		test: test{"io/arrival", "TestARequestThatWasReadAheadKeepsItsAge"},
	},
	{
		name: "stdio-dated-when-served", promise: check.Gone,
		mistake: "`lethe mcp` dates a call by the read that found it.",
		edits: []edit{{"io/arrival/file.go",
			`return f.file.Read(buffer)`,
			"f.emptyAt = f.clock()\n\t\t\treturn f.file.Read(buffer)"}},
		test: test{"edge/toolbox", "TestACallThatWaitedOnStandardInputKeepsItsAge"},
	},
	{
		name: "idle-sockets-age", promise: check.Available,
		mistake: "Nothing looks at an idle connection, so its next write seems late.",
		edits: []edit{{"io/arrival/listener.go",
			`l.look()`,
			`l.clock()`}},
		test: test{"edge/gateway", "TestAnIdleConnectionStaysUsable"},
	},
	{
		name: "slow-embedder-makes-late", promise: check.Available,
		mistake: "The time that a gateway works on a request counts against its write.",
		edits: []edit{{"io/arrival/listener.go",
			`l.looks.Add(1)`,
			``}},
		test: test{"edge/gateway", "TestTimeSpentOnARequestDoesNotCountAgainstIt"},
	},
	{
		name: "mcp-drops-key", promise: check.Gone,
		mistake: "The tools' calls leave out the request's idempotency key.",
		edits: []edit{{"edge/gateway/mcp.go",
			`r.URL.Path = path`,
			"r.URL.Path = path\n\t\tr.Header.Del(api.HeaderIdempotencyKey)"}},
		test: test{"edge/gateway", "TestEveryRouteHonoursAKeyOrRefusesIt"},
	},
	{
		name: "admin-ignores-key", promise: check.Linearizable,
		mistake: "A route that cannot honour an idempotency key takes one.",
		edits: []edit{{"edge/gateway/routes.go",
			`case wouldIgnoreKey(r):`,
			`case false:`}},
		test: test{"edge/gateway", "TestEveryRouteHonoursAKeyOrRefusesIt"},
	},
	{
		name: "embeds-before-key", promise: check.Available,
		mistake: "A gateway leaves a key's roles to the nodes, and has spent an embedding and a lease by then.",
		edits: []edit{{"edge/gateway/call.go",
			`caller.MayRequest(&needs); refusal != nil`,
			`caller.MayRequest(&needs); false`}},
		test: test{"edge/gateway", "TestACallBeyondItsKeyCostsNothing"},
	},
	{
		name: "first-versions-win", promise: check.Available,
		mistake: "A gateway with too many leases refuses the newcomer.",
		edits: []edit{{"session/versions.go",
			`if len(candidates) == 0 {`,
			`if true {`}},
		test: test{"edge/gateway", "TestOneCallersVersionsLockNobodyOut"},
	},
	{
		name: "close-resets-the-connection", promise: check.Available,
		mistake: "A gateway closes a socket with requests unread, which drops the answers that it has given.",
		edits:   []edit{{"io/httpserver/visitor.go", `v.socket.linger(idle)`, `v.cutOff(); _ = idle`}},
		test:    test{"edge/gateway", "TestClosingAPipelinedConnectionLosesNoAnswer"},
	},
}
