package certs_test

import (
	"crypto/tls"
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
