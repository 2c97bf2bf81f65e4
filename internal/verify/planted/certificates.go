package main

import "github.com/lanternway/lethe/internal/verify/check"

var certificateBugs = []bug{
	{
		name: "barred-certificate-shakes-hands", promise: check.Fenced,
		mistake: "A certificate from just before the floor passes.",
		edits:   []edit{{"io/certs/floor.go", `memory.TimeOf(c[0].NotBefore) >=`, `memory.TimeOf(c[0].NotBefore.Add(time.Minute)) >=`}},
		test:    test{"io/certs", "TestABarredCertificateIsRefusedAtBothEndsAndWithoutATime"},
	},
	{
		name: "barred-connection-keeps-its-standing", promise: check.Fenced,
		mistake: "The floor is checked only at a handshake.",
		edits:   []edit{{"io/certs/judge.go", `if v.judge.bundle.checkFloor(v.chain) != nil {`, `if false {`}},
		test:    test{"io/certs", "TestABarredCertificateIsRefusedAtBothEndsAndWithoutATime"},
	},
	{
		name: "barred-connection-stays-open", promise: check.Fenced,
		mistake: "No open connection is ended when the floor rises.",
		edits:   []edit{{"io/server/certificates.go", `if disowned[leaf] {`, `if false {`}},
		test:    test{"io/certs", "TestAReplacedNodeCertificateOpensNothing"},
	},
	{
		name: "certificate-floor-falls", promise: check.Fenced,
		mistake: "A lower certificate floor is taken.",
		edits: []edit{
			{"control/certificates.go", `if floor < m.cluster.CertificateFloor {`, `if false {`},
			{"control/certificates.go", `if floor > m.cluster.CertificateFloor {`, `if true {`},
		},
		test: test{"node", "TestACertificateFloorNeverFalls"},
	},
	{
		name: "certificate-floor-reported-unsynced", promise: check.Fenced,
		mistake: "A node reports a certificate floor that a power loss would take back.",
		edits:   []edit{{"node/certificates.go", `used.Floor = n.checkIn.certificateFloor`, `used.Floor = n.CertificateFloor()`}},
		test:    test{"node", "TestANodeReportsOnlyACertificateFloorThatItHasSynced"},
	},
	{
		name: "certificate-floor-bars-a-node", promise: check.Available,
		mistake: "The floor rises past a node's own certificate.",
		edits:   []edit{{"node/controller/certificates.go", `case used.Own.From < call.CertificateFloor:`, `case false:`}},
		test:    test{"node", "TestACertificateFloorBarsNoneThatIsInUse"},
	},
	{
		name: "certificate-floor-bars-a-gateway", promise: check.Available,
		mistake: "The floor rises past a gateway's certificate, without evict.",
		edits:   []edit{{"node/controller/certificates.go", `used.Gateway.From < call.CertificateFloor && !call.Evict:`, `false:`}},
		test:    test{"node", "TestACertificateFloorBarsNoneThatIsInUse"},
	},
	{
		name: "certificate-floor-forgets-the-absent", promise: check.Available,
		mistake: "The floor rises though a node is down, without evict.",
		edits:   []edit{{"node/controller/certificates.go", `!up && call.Evict:`, `!up:`}},
		test:    test{"node", "TestACertificateFloorBarsNoneThatIsInUse"},
	},
	{
		name: "certificate-floor-logged-unchecked", promise: check.Available,
		mistake: "Below store floor 7 the call is logged unchecked, and applies if the fence rises first.",
		edits: []edit{{"node/controller/certificates.go",
			`err = memory.Errorf(memory.NeedsFloor, "a certificate floor needs store floor %d", memory.CertificateFloors)`, ``}},
		test: test{"node", "TestACertificateFloorNeedsTLSAndStoreFloor7"},
	},
	{
		name: "any-certificate-is-reloaded", promise: check.Available,
		mistake: "A running process takes files that its peers will refuse.",
		edits:   []edit{{"io/certs/reload.go", `err = b.checkSuccessor(current, next, now)`, `_ = now`}},
		test:    test{"io/certs", "TestFilesThatWouldCutAProcessOffAreNotTaken"},
	},
	{
		name: "right-clock-doubted", promise: check.Fenced,
		mistake: "A certificate that has expired since a node's last entry counts by the time that its holder gives.",
		edits:   []edit{{"io/certs/judge.go", `j.disputed.Store(true)`, ``}},
		test:    test{"io/certs", "TestACertificateThatExpiredWhileTheNodeWasDownStaysExpired"},
	},
	{
		name: "expired-certificate-turns-the-time-back", promise: check.Fenced,
		mistake: "A node that starts lets in what had expired at its last entry, if its clock is behind.",
		edits:   []edit{{"io/certs/judge.go", `m.verifyAt(m.own, j.passed) == nil || `, ``}},
		test:    test{"io/certs", "TestAClockThatIsBehindDoesNotVouchForWhatTheStoreShowsExpired"},
	},
}
