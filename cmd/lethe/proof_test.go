package main

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/cli/dev"
	"github.com/lanternway/lethe/internal/cli/dev/devtest"
	"github.com/lanternway/lethe/internal/edge/api"
)

func TestProofsOutliveTheirCluster(t *testing.T) {
	t.Parallel()
	term, in := newTerminal(t), "cd "+t.TempDir()+"; "
	erase := func(flags string) string {
		var erased api.Erased
		if err := json.Unmarshal([]byte(term.expect(0, "lethe erase --json "+flags).stdout), &erased); err != nil {
			t.Fatal(err)
		}
		return erased.Receipt
	}
	inBackup := erase("-o ana --all")
	term.expect(0, in+"lethe backup $PWD/backups")
	inEvidence := erase("-o bo -n notes -k drink")
	term.expect(1, "lethe receipt --proof -o bo "+inEvidence, "not_found")
	term.expect(0, in+"lethe proof keys > old-keys && lethe receipt --proof -o ana "+inBackup+" > ana && lethe receipt --proof --json "+inBackup+" > unnamed")
	for _, p := range term.cluster.Processes() {
		p.Kill()
	}
	lostAt := time.Now().UTC().Format(time.RFC3339Nano)
	term.expect(0, in+"lethe proof verify --keys old-keys -o ana ana", "is that of this owner", "may still be on disks")
	term.expect(0, in+"lethe proof verify --keys old-keys unnamed", "some erase")
	term.expect(1, in+"lethe proof verify --keys old-keys -o bo ana", "another erase")
	term.expect(1, in+"lethe proof verify --keys old-keys -o ana unnamed", "does not say")

	term.cluster = devtest.Start(t, dev.Config{Nodes: 1, Shards: 3, Gateways: 1, Lease: 2 * time.Second})
	term.expect(1, "lethe receipt --proof "+inBackup, "not_found")
	term.expect(0, in+"lethe restore $PWD/backups --lost-at "+lostAt+" && lethe proof keys > keys")
	term.expect(0, in+"lethe proof verify --keys keys -o ana ana")
	term.expect(0, in+"lethe receipt --proof -o bo -n notes -k drink "+inEvidence+" > bo")
	term.expect(0, in+"lethe proof verify --keys keys -o bo -n notes -k drink bo", "this key", "restored since", "may still be on disks")
	term.expect(1, in+"lethe proof verify --keys old-keys bo", "none of these keys")
}
