package certs_test

import (
	"bytes"
	"crypto/tls"
	"os"
	"path/filepath"
	"testing"

	"github.com/lanternway/lethe/internal/io/certs"
)

func TestARenewalKeepsTheHostsUnlessItIsGivenOthers(t *testing.T) {
	dir := t.TempDir()
	for _, run := range []struct {
		hosts []string
		valid map[string]bool
	}{
		{[]string{"10.0.0.1", "gateway.example"}, map[string]bool{"10.0.0.1": true, "gateway.example": true, "10.0.0.2": false}},
		{nil, map[string]bool{"10.0.0.1": true, "gateway.example": true, "localhost": true}},
		{[]string{"10.0.0.2"}, map[string]bool{"10.0.0.1": false, "10.0.0.2": true, "::1": true}},
	} {
		_, err := certs.Make(dir, run.hosts)
		must(t, err)
		gateway, err := tls.LoadX509KeyPair(filepath.Join(dir, "gateway", "tls.crt"), filepath.Join(dir, "gateway", "tls.key"))
		must(t, err)
		for host, valid := range run.valid {
			if err := gateway.Leaf.VerifyHostname(host); (err == nil) != valid {
				t.Errorf("after a run with %q, %s got %v", run.hosts, host, err)
			}
		}
	}
}

func TestARenewalMakesNoNewAuthority(t *testing.T) {
	for _, moved := range [][]string{{"ca.crt"}, {"ca.key"}, {"ca.crt", "ca.key"}, {"ca.crt", "node", "gateway"}, {"ca.crt", "ca.key", "node"}} {
		dir, away := t.TempDir(), t.TempDir()
		_, err := certs.Make(dir, nil)
		must(t, err)
		authority, err := os.ReadFile(filepath.Join(dir, "ca.crt"))
		must(t, err)
		for _, name := range moved {
			must(t, os.Rename(filepath.Join(dir, name), filepath.Join(away, name)))
		}
		if _, err := certs.Make(dir, nil); err == nil {
			t.Fatalf("without %v, a new authority has taken the place of the cluster's", moved)
		}
		for _, name := range moved {
			must(t, os.Rename(filepath.Join(away, name), filepath.Join(dir, name)))
		}
		_, err = certs.Make(dir, nil)
		must(t, err)
		if trusted, err := os.ReadFile(filepath.Join(dir, "node", "ca.crt")); err != nil || !bytes.Equal(trusted, authority) {
			t.Errorf("with %v back, the nodes trust another authority: %v", moved, err)
		}
	}
}
