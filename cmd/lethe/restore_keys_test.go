package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/cli/dev"
	"github.com/lanternway/lethe/internal/cli/dev/devtest"
)

// useSecureCluster has the terminal's next commands go to a new cluster with TLS. It returns what to put before each.
func (term *terminal) useSecureCluster() (asAdmin string) {
	term.cluster = devtest.Start(term.t, dev.Config{Nodes: 1, Shards: 2, Gateways: 1, Secure: true, Lease: 2 * time.Second})
	key, err := term.cluster.NewKey(devtest.Context(term.t))
	if err != nil {
		term.t.Fatal(err)
	}
	return fmt.Sprintf("export LETHE_TLS=%s LETHE_API_KEY=%s; ", term.cluster.Certs("ca.crt"), key)
}

func TestAClusterWithTLSIsRestoredWithItsLiveKeys(t *testing.T) {
	t.Parallel()
	term, dir := newTerminal(t), filepath.Join(t.TempDir(), "backups")
	admin := term.useSecureCluster()
	term.expect(1, admin+"lethe backup "+dir, "lethe backup keygen FILE", "--plain")
	term.expect(0, admin+"lethe backup --plain "+dir+" && lethe backup --every 2d", "It is not encrypted")
	term.expect(0, admin+"lethe backup stop --delete-backups && lethe backup keygen key")
	term.restartWithKeys(term.cluster.Nodes, "key")

	newKey := func() (id, asHolder string) {
		key := strings.TrimSpace(term.expect(0, admin+"lethe key create app --roles read --owner ana --bytes-per-second 123456").stdout)
		return strings.Split(key, "_")[1], "LETHE_API_KEY=" + key + " lethe get -o ana -k drink"
	}
	_, before := newKey()
	revokedID, revoked := newKey()
	term.expect(0, admin+`lethe put -o ana -k drink --ttl 1h '"green tea"' && lethe backup `+dir, "It is encrypted")
	term.expect(1, admin+"lethe backup --plain", "the target is encrypted")
	_, after := newKey()

	if err := os.Rename(dir, dir+".away"); err != nil {
		t.Fatal(err)
	}
	term.expect(0, admin+"lethe key revoke "+revokedID+` &>said & until grep -q "for the backup target" said; do kill -0 $! || exit; sleep 0.2; done; kill $!`)
	term.expect(1, admin+revoked, "unauthenticated")
	term.expect(0, admin+fmt.Sprintf("mv %[1]s.away %[1]s && lethe backup", dir))
	devtest.Eventually(t, func() error {
		if verified := term.expect(0, "lethe backup verify --backup-key key "+dir); !strings.Contains(verified.stdout, "bring back 3 API keys") {
			return fmt.Errorf("%s", verified.stdout)
		}
		return nil
	})
	lastID, last := newKey()
	term.expect(0, admin+"lethe key revoke "+lastID)
	restore := "lethe restore " + dir + lose(term.cluster.Processes())

	admin = term.useSecureCluster()
	term.restartWithKeys(term.cluster.Nodes, "key")
	term.expect(0, admin+restore, "brought back 3 API keys")
	term.expect(0, admin+"lethe key list | grep -cw 123456 | grep -x 2")
	for _, get := range []string{before, after} {
		term.expect(0, admin+get, "green tea")
	}
	for _, get := range []string{revoked, last} {
		term.expect(1, admin+get, "unauthenticated")
	}
	term.expect(1, admin+strings.Replace(before, "ana", "bo", 1), "forbidden")
}
