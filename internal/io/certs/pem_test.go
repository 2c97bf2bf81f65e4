package certs_test

import (
	"crypto/tls"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/lanternway/lethe/internal/control/access"
	"github.com/lanternway/lethe/internal/io/certs"
)

func TestFilesAsWindowsSavesThemLoadAndRenew(t *testing.T) {
	dir := t.TempDir()
	_, err := certs.Make(dir, []string{"gateway.example"})
	must(t, err)
	for _, name := range []string{"ca.crt", "ca.key", "gateway/ca.crt", "gateway/tls.crt", "gateway/tls.key"} {
		path := filepath.Join(dir, name)
		text, err := os.ReadFile(path)
		must(t, err)
		must(t, os.WriteFile(path, []byte("\ufeff"+strings.ReplaceAll(string(text), "\n", "\r\n")), 0o600))
	}
	bundle, err := certs.Load(filepath.Join(dir, "gateway"))
	must(t, err)
	if bundle.Standing() != access.Gateway {
		t.Errorf("the gateway stands as %v", bundle.Standing())
	}

	_, err = certs.Make(dir, nil)
	must(t, err)
	renewed, err := tls.LoadX509KeyPair(filepath.Join(dir, "gateway/tls.crt"), filepath.Join(dir, "gateway/tls.key"))
	must(t, err)
	must(t, renewed.Leaf.VerifyHostname("gateway.example"))
}
