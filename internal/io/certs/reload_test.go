package certs_test

import (
	"crypto/tls"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/control/access"
	"github.com/lanternway/lethe/internal/io/certs"
)

var roleFiles = []string{"tls.key", "tls.crt", "ca.crt"}

func read(t *testing.T, path ...string) []byte {
	text, err := os.ReadFile(filepath.Join(path...))
	must(t, err)
	return text
}

func write(t *testing.T, text []byte, path ...string) {
	must(t, os.WriteFile(filepath.Join(path...), text, 0o600))
}

func copyFiles(t *testing.T, to, from string, names ...string) {
	for _, name := range names {
		write(t, read(t, from, name), to, name)
	}
}

func copyOf(t *testing.T, dir string) string {
	other := t.TempDir()
	must(t, os.CopyFS(other, os.DirFS(dir)))
	return other
}

// renew returns the floor that bars the former certificates.
func renew(t *testing.T, dir string) time.Time {
	_, err := certs.Make(dir, nil)
	must(t, err)
	floor, err := certs.FloorOf(dir)
	must(t, err)
	return floor
}

// shownBy returns when the certificate that a server shows became valid.
func shownBy(t *testing.T, b *certs.Bundle) (from time.Time) {
	_, err := shake(t, &tls.Config{InsecureSkipVerify: true, VerifyConnection: func(state tls.ConnectionState) error {
		from = state.PeerCertificates[0].NotBefore
		return nil
	}}, b.AsGateway())
	must(t, err)
	return from
}

func settle(b *certs.Bundle) (changed bool) {
	b.Reload(time.Now())
	return b.Reload(time.Now())
}

func TestFilesThatAreReplacedOneByOneAreTakenTogether(t *testing.T) {
	dir := newCerts(t)
	own := copyOf(t, filepath.Join(dir, "node"))
	bundle := load(t, own)
	former, renewed := shownBy(t, bundle), renew(t, dir)
	if !renewed.After(former) {
		t.Fatalf("a renewal within a second is valid from %v, and the former from %v", renewed, former)
	}
	copyFiles(t, own, filepath.Join(dir, "node"), "tls.key")
	if bundle.Reload(time.Now()) || bundle.Refusal() != nil {
		t.Fatalf("a copy under way is taken, or refused with %v", bundle.Refusal())
	}
	copyFiles(t, own, filepath.Join(dir, "node"), roleFiles...)
	if !settle(bundle) || !shownBy(t, bundle).Equal(renewed) || settle(bundle) {
		t.Errorf("it shows the certificate of %v: %v", shownBy(t, bundle), bundle.Refusal())
	}
}

func TestFilesThatWouldCutAProcessOffAreNotTaken(t *testing.T) {
	dir, foreign, now := newCerts(t), newCerts(t), time.Now()
	barred := copyOf(t, filepath.Join(dir, "node"))
	floor := renew(t, dir)
	inUse := copyOf(t, filepath.Join(dir, "node"))
	renew(t, dir)
	next, both := filepath.Join(dir, "node"), slices.Concat(read(t, dir, "ca.crt"), read(t, foreign, "ca.crt"))
	whole := func(from string) func(string) { return func(own string) { copyFiles(t, own, from, roleFiles...) } }
	for name, test := range map[string]struct {
		change func(own string)
		says   string
	}{
		"only the key":       {func(own string) { copyFiles(t, own, next, "tls.key") }, "does not match"},
		"half a certificate": {func(own string) { write(t, read(t, next, "tls.crt")[:300], own, "tls.crt") }, "PEM"},
		"an empty ca.crt":    {func(own string) { write(t, nil, own, "ca.crt") }, "holds no certificate"},
		"half an authority":  {func(own string) { write(t, both[:len(both)-100], own, "ca.crt") }, "in the middle"},
		"no key":             {func(own string) { must(t, os.Remove(filepath.Join(own, "tls.key"))) }, "no such file"},
		"another role":       {whole(filepath.Join(dir, "gateway")), "another role"},
		"an expired one":     {whole(dated(t, dir, "node", now.Add(-2*time.Hour), now.Add(-time.Hour))), "valid only"},
		"tomorrow's":         {whole(dated(t, dir, "node", now.Add(time.Hour), now.Add(2*time.Hour))), "valid only"},
		"a barred one":       {whole(barred), "barred"},
		"an authority that nobody knows yet": {func(own string) {
			copyFiles(t, own, filepath.Join(foreign, "node"), roleFiles...)
			write(t, both, own, "ca.crt")
		}, "add that to every ca.crt"},
	} {
		t.Run(name, func(t *testing.T) {
			own := copyOf(t, inUse)
			bundle := load(t, own)
			bundle.Heed(func() memory.Time { return memory.TimeOf(floor) })
			test.change(own)
			if settle(bundle) || bundle.Refusal() == nil || !strings.Contains(bundle.Refusal().Error(), test.says) {
				t.Fatalf("the refusal is %v", bundle.Refusal())
			}
			if !shownBy(t, bundle).Equal(floor) {
				t.Error("the former certificate is no longer shown")
			}
			copyFiles(t, own, next, roleFiles...)
			if !settle(bundle) || bundle.Refusal() != nil {
				t.Errorf("good files then get %v", bundle.Refusal())
			}
		})
	}
}

func TestAnAuthorityIsNotDroppedWhileThePeersMayUseIt(t *testing.T) {
	dir, next := newCerts(t), newCerts(t)
	own, client := copyOf(t, filepath.Join(dir, "node")), copyOf(t, dir)
	write(t, slices.Concat(read(t, dir, "ca.crt"), read(t, next, "ca.crt")), own, "ca.crt")
	node, trust := load(t, own), load(t, client, "ca.crt")
	copyFiles(t, own, filepath.Join(next, "node"), roleFiles...)
	copyFiles(t, client, next, "ca.crt")
	if settle(node) || settle(trust) {
		t.Errorf("the node says %v, and the client %v", node.Refusal(), trust.Refusal())
	}
}

func TestABarredCertificateIsRefusedAtBothEndsAndWithoutATime(t *testing.T) {
	dir := newCerts(t)
	leaked := load(t, copyOf(t, filepath.Join(dir, "node")))
	raised, floor := renew(t, dir), memory.Time(0)
	node := load(t, dir, "node")
	node.Heed(func() memory.Time { return floor })
	judge := node.NewJudge(time.Now, func() (time.Time, bool) { return time.Time{}, false })
	state, err := shake(t, anyServer(leaked), judge.AsNode())
	must(t, err)
	visitor := judge.Visitor(state)
	if visitor.Standing() != access.Node || judge.Disowns(state.PeerCertificates) {
		t.Fatal("it is barred before the floor has risen")
	}

	floor = memory.TimeOf(raised)
	if visitor.Standing() != access.OutOfDate || !judge.Disowns(state.PeerCertificates) {
		t.Error("its open connection keeps its standing")
	}
	for name, ends := range map[string][2]*tls.Config{
		"a caller": {anyServer(leaked), judge.AsNode()}, "a peer": {judge.ToNodes(), anyServer(leaked)}, "a client's node": {node.ToNodes(), anyServer(leaked)},
	} {
		if _, err := shake(t, ends[0], ends[1]); !errors.Is(err, certs.ErrBarred) {
			t.Errorf("as %s it gets %v", name, err)
		}
	}
	_, err = shake(t, judge.ToNodes(), judge.AsNode())
	must(t, err)
}
