package certs_test

import (
	"crypto/tls"
	"errors"
	"net"
	"path/filepath"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/control/access"
	"github.com/lanternway/lethe/internal/io/certs"
)

func newCerts(t *testing.T) (dir string) {
	dir = t.TempDir()
	_, err := certs.Make(dir, nil)
	must(t, err)
	return dir
}

func load(t *testing.T, path ...string) *certs.Bundle {
	bundle, err := certs.LoadUndated(filepath.Join(path...))
	must(t, err)
	return bundle
}

// shake returns the server's side of a handshake, and the error of either.
func shake(t *testing.T, client, server *tls.Config) (*tls.ConnectionState, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	defer listener.Close()
	out, err := net.Dial("tcp", listener.Addr().String())
	must(t, err)
	defer out.Close()
	in, err := listener.Accept()
	must(t, err)
	defer in.Close()
	dialled, accepted := make(chan error), tls.Server(in, server)
	go func() { dialled <- tls.Client(out, client).Handshake() }()
	err = errors.Join(accepted.Handshake(), <-dialled)
	return new(accepted.ConnectionState()), err
}

// anyServer presents a certificate, and asks nothing of the other end.
func anyServer(b *certs.Bundle) *tls.Config {
	return &tls.Config{GetCertificate: b.AsNode().GetCertificate, GetClientCertificate: b.ToNodes().GetClientCertificate, InsecureSkipVerify: true}
}

func TestDatesAreJudgedByTheAgreedTime(t *testing.T) {
	dir, now := newCerts(t), time.Now()
	node, gateway := load(t, dir, "node"), load(t, dir, "gateway")
	expired := load(t, dated(t, dir, "node", now.Add(-3*time.Hour), now.Add(-time.Hour)))
	behind, ahead := time.Unix(0, 0), now.AddDate(30, 0, 0)
	for name, test := range map[string]struct {
		peer          *certs.Bundle
		wall          time.Time
		before, after access.Standing
	}{
		"a right clock":                {node, now, access.Node, access.Node},
		"a clock that is behind":       {node, behind, access.Node, access.Node},
		"a clock that is ahead":        {node, ahead, access.Undated, access.Node},
		"a gateway":                    {gateway, ahead, access.OutOfDate, access.Gateway},
		"expired":                      {expired, ahead, access.Undated, access.OutOfDate},
		"expired, but not by the wall": {expired, now.Add(-2 * time.Hour), access.Node, access.OutOfDate},
	} {
		t.Run(name, func(t *testing.T) {
			agreed, refused := false, test.after == access.OutOfDate
			judge := node.NewJudge(func() time.Time { return test.wall }, func() (time.Time, bool) { return now, agreed })
			state, err := shake(t, anyServer(test.peer), judge.AsNode())
			must(t, err)
			if _, err = shake(t, judge.ToNodes(), anyServer(test.peer)); (err != nil) != (test.peer == gateway) {
				t.Errorf("a dial without a time: %v", err)
			}
			visitor := judge.Visitor(state)
			before := visitor.Standing()
			if agreed = true; before != test.before || visitor.Standing() != test.after {
				t.Errorf("the standing goes from %d to %d", before, visitor.Standing())
			}
			if redial, err := judge.Review(); err != nil || test.peer != gateway && redial != refused {
				t.Errorf("the review says %v, %v", redial, err)
			}
			if _, err := shake(t, anyServer(test.peer), judge.AsNode()); errors.Is(err, certs.ErrDates) != refused {
				t.Errorf("a caller, once there is a time: %v", err)
			}
			if _, err := shake(t, judge.ToNodes(), anyServer(test.peer)); errors.Is(err, certs.ErrDates) != refused {
				t.Errorf("a dial, once there is a time: %v", err)
			}
		})
	}
}

func TestAClockThatIsBehindDoesNotVouchForWhatTheStoreShowsExpired(t *testing.T) {
	dir, now := newCerts(t), time.Now()
	expired := load(t, dated(t, dir, "node", now.Add(-3*time.Hour), now.Add(-time.Hour)))
	judge := load(t, dir, "node").NewJudge(func() time.Time { return time.Unix(0, 0) }, func() (time.Time, bool) { return time.Time{}, false })
	judge.NotePassed(now)
	if _, err := shake(t, anyServer(expired), judge.AsNode()); !errors.Is(err, certs.ErrDates) {
		t.Errorf("its handshake gives %v", err)
	}
}

func TestNoOtherAuthorityPassesWithoutATime(t *testing.T) {
	node, foreign := load(t, newCerts(t), "node"), anyServer(load(t, newCerts(t), "node"))
	judge := node.NewJudge(time.Now, func() (time.Time, bool) { return time.Time{}, false })
	for name, ends := range map[string][2]*tls.Config{
		"a caller": {foreign, judge.AsNode()}, "a peer": {judge.ToNodes(), foreign}, "a client's node": {node.ToNodes(), foreign},
	} {
		if _, err := shake(t, ends[0], ends[1]); err == nil {
			t.Errorf("%s of another cluster has passed", name)
		}
	}
}

// To a machine whose clock is behind, all certificates are from the future.
func TestAGatewayWithAClockThatIsBehindStartsAndCalls(t *testing.T) {
	dir, now := newCerts(t), time.Now()
	from, until := now.AddDate(1, 0, 0), now.AddDate(2, 0, 0)
	gateway, err := certs.Load(dated(t, dir, "gateway", from, until))
	must(t, err)
	_, err = shake(t, gateway.ToNodes(), anyServer(load(t, dated(t, dir, "node", from, until))))
	must(t, err)

	from, until = now.Add(-2*time.Hour), now.Add(-time.Hour)
	if _, err := certs.Load(dated(t, dir, "gateway", from, until)); !errors.Is(err, certs.ErrDates) {
		t.Errorf("an expired certificate loads with %v", err)
	}
	if _, err := shake(t, gateway.ToNodes(), anyServer(load(t, dated(t, dir, "node", from, until)))); !errors.Is(err, certs.ErrDates) {
		t.Errorf("a call to a node with an expired certificate: %v", err)
	}
}

func TestWithoutATimeTheStoreCountsUnlessItAloneRulesOutTheNodeItself(t *testing.T) {
	dir, now := newCerts(t), time.Now()
	peer := load(t, dated(t, dir, "node", now.Add(-time.Hour), now.Add(time.Hour)))
	later, wild := now.Add(2*time.Hour), now.AddDate(30, 0, 0)
	for name, test := range map[string]struct {
		wall, logged, ownFrom time.Time
		refused               bool
	}{
		"by the clock alone":                   {later, now, now, false},
		"by a wild clock alone":                {wild, now, now, false},
		"by a wild clock and the store":        {wild, later, now, true},
		"by the store alone":                   {now, later, now, true},
		"by a wild store alone":                {now, wild, now, false},
		"by the clock and the store":           {later, later, now, true},
		"by the clock and its own certificate": {later, time.Time{}, later, true},
	} {
		own := load(t, dated(t, dir, "node", test.ownFrom, later.Add(time.Hour)))
		judge := own.NewJudge(func() time.Time { return test.wall }, func() (time.Time, bool) { return time.Time{}, false })
		judge.NotePassed(test.logged)
		_, in := shake(t, anyServer(peer), judge.AsNode())
		_, out := shake(t, judge.ToNodes(), anyServer(peer))
		if (in != nil) != test.refused || (out != nil) != test.refused {
			t.Errorf("expired %s: a caller gets %v, and a dial %v", name, in, out)
		}
	}
}

// The node's clock is right. The holder has answered for both other clocks, so the agreed time is its word.
func TestACertificateThatExpiredWhileTheNodeWasDownStaysExpired(t *testing.T) {
	dir, now := newCerts(t), time.Now()
	stopped := now.Add(-2 * time.Hour)
	expired, agreed := load(t, dated(t, dir, "node", now.Add(-3*time.Hour), now.Add(-time.Hour))), false
	judge := load(t, dir, "node").NewJudge(time.Now, func() (time.Time, bool) { return stopped, agreed })
	judge.NotePassed(stopped)
	if state, err := shake(t, anyServer(expired), judge.AsNode()); err == nil {
		visitor := judge.Visitor(state)
		if agreed = true; visitor.Standing() == access.Node {
			t.Fatal("the expired certificate counts as a node")
		}
	}
}

func TestAPeerThatHasExpiredByTheClockIsClearedOnlyOnceThatAgrees(t *testing.T) {
	dir, now := newCerts(t), time.Now()
	peer := load(t, dated(t, dir, "node", now.Add(-time.Hour), now.Add(time.Hour)))
	wall, agreed := now.Add(2*time.Hour), false
	judge := load(t, dir, "node").NewJudge(func() time.Time { return wall }, func() (time.Time, bool) { return now, agreed })
	visit := func() *certs.Visitor {
		state, err := shake(t, anyServer(peer), judge.AsNode())
		must(t, err)
		return judge.Visitor(state)
	}
	early := visit()
	agreed = true
	expect := func(want access.Standing) {
		t.Helper()
		_, err := judge.Review()
		must(t, err)
		if first, second := early.Standing(), visit().Standing(); first != want || second != want {
			t.Errorf("its connections have the standings %d and %d, not %d", first, second, want)
		}
	}
	expect(access.Undated)
	wall = now
	expect(access.Node)
	wall = now.Add(2 * time.Hour) // a clock that goes wrong later stops no node
	expect(access.Node)
}

// The floor keeps it from answering for the clocks at all.
func TestABarredCertificateThatExpiredWhileTheNodeWasDownStaysOut(t *testing.T) {
	dir, now := newCerts(t), time.Now()
	stopped := now.Add(-2 * time.Hour)
	expired, agreed := load(t, dated(t, dir, "node", now.Add(-48*time.Hour), now.Add(-time.Hour))), false
	floor, err := certs.FloorOf(dir)
	must(t, err)
	own := load(t, dir, "node")
	judge := own.NewJudge(time.Now, func() (time.Time, bool) { return stopped, agreed })
	judge.NotePassed(stopped)
	state, err := shake(t, anyServer(expired), judge.AsNode())
	must(t, err)
	visitor := judge.Visitor(state)
	if visitor.Standing() != access.Undated {
		t.Fatalf("without a floor or a time, its standing is %d", visitor.Standing())
	}
	own.Heed(func() memory.Time { return memory.TimeOf(floor) })
	if _, err := shake(t, anyServer(expired), judge.AsNode()); !errors.Is(err, certs.ErrBarred) {
		t.Errorf("its handshake gives %v", err)
	}
	if agreed = true; visitor.Standing() == access.Node {
		t.Fatal("the expired certificate counts as a node")
	}
}
