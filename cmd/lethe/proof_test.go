package main

import (
	"encoding/json"
	"strings"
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
	swapped := inBackup[:len(inBackup)-9] + inEvidence[len(inEvidence)-9:] // a part of the seal
	term.expect(1, "lethe receipt --proof --wait "+swapped, "not_found")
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
	term.expect(1, "lethe receipt --proof --wait "+inBackup, "not_found")
	term.expect(0, in+"lethe restore $PWD/backups --lost-at "+lostAt+" && lethe proof keys > keys")
	term.expect(0, in+"lethe proof verify --keys keys -o ana ana")
	term.expect(0, in+"lethe receipt --proof -o bo -n notes -k drink "+inEvidence+" > bo")
	term.expect(0, in+"lethe proof verify --keys keys -o bo -n notes -k drink bo", "this key", "restored since", "may still be on disks")
	term.expect(0, in+"lethe receipt --proof --wait "+inEvidence+" | lethe proof verify --keys keys -", "restored since", "may still be on disks")
	term.expect(1, in+"lethe proof verify --keys old-keys bo", "none of these keys")
}

func TestAProofSaysThatItsNameHasPassedToAnotherOwner(t *testing.T) {
	t.Parallel()
	term := newTerminal(t)
	prove := func(owner, erased string) string {
		return term.expect(0, "lethe receipt --proof -o "+owner+` $(cut -d'"' -f4 `+erased+") | lethe proof verify --keys keys -o "+owner+" -", "holds").stdout
	}
	term.expect(0, "lethe proof keys > keys && lethe put -o old:bo -k k --ttl 1d --text tea")
	term.expect(0, "lethe erase -o new:bo --all --json > bo && lethe erase -o old:cy --all --json > cy")
	term.expect(0, `lethe migrate start in --version 2 --from '{"owner":"old:{id}"}' --to '{"owner":"new:{id}"}' --wait`)
	term.expect(0, "lethe get -o new:bo -k k", "tea")
	if said := prove("new:bo", "bo"); !strings.Contains(said, "another owner") {
		t.Errorf("the proof for a name that shows an older memory says only: %s", said)
	}
	if said := prove("old:cy", "cy") + prove("new:cy", "cy"); strings.Contains(said, "another owner") {
		t.Errorf("the proofs for an owner who was only renamed say: %s", said)
	}
}
