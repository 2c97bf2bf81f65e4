package main

import (
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/cli/dev"
	"github.com/lanternway/lethe/internal/cli/dev/devtest"
)

func TestProofsOutliveTheirCluster(t *testing.T) {
	t.Parallel()
	term := newTerminal(t)
	const proofIn, receipt = ` --json | tee reply | grep -o 'eyJ[^"]*\.[^"]*'`, `cut -d'"' -f4 reply`
	term.expect(0, `lethe erase -o ana --all`+proofIn+` > first && `+receipt+` > ana && lethe backup $PWD/backups`)
	term.expect(0, `lethe erase -o bo --all --close-for 1d`+proofIn+` && `+receipt+` > bo && lethe status --receipt-keys > old-keys`)
	for _, p := range term.cluster.Processes() {
		p.Kill()
	}
	term.expect(0, `iconv -t UTF-16 old-keys | lethe receipt --verify - -o ana $(cat first)`, "is that of this owner")
	term.expect(1, `lethe receipt --verify old-keys -o bo $(cat first)`, "invalid_proof", "another erase")
	term.expect(1, `lethe receipt --verify old-keys -o "" $(cat first)`, "another erase")
	term.expect(1, `lethe receipt --verify old-keys $(cat ana)`, "not a proof")

	term.cluster = devtest.Start(t, dev.Config{Nodes: 1, Shards: 2, Gateways: 1, Lease: 2 * time.Second})
	term.expect(0, `lethe restore --rehearsal $PWD/backups && lethe status --receipt-keys > keys && lethe receipt --verify keys -o ana $(cat first)`)
	for _, owner := range []string{"ana", "bo"} {
		term.expect(0, `lethe receipt $(cat `+owner+`)`+proofIn+` > new && lethe receipt --verify keys -o `+owner+` $(cat new)`)
		term.expect(1, `lethe receipt --verify old-keys $(cat new)`, "not among these") // so the private key was not restored
	}
	term.expect(1, `lethe put -o bo -k k --ttl 1h 1`, "owner_closed")
}

func TestAConfinedKeyCannotTestNamesAgainstAnothersReceipt(t *testing.T) {
	t.Parallel()
	term := newTerminal(t)
	const keyIn, asTenant = ` --json | grep -o 'lethe_[^"]*'`, `LETHE_API_KEY=$(cat tenant) lethe receipt --json `
	const verified = ` | grep -o 'eyJ[^"]*\.[^"]*' > proof && lethe receipt --verify keys $(cat proof)`
	term.expect(0, `for o in a:1 b:1; do lethe erase -o $o --all --json | cut -d'"' -f4 > $o; done; lethe key create admin --roles admin`+keyIn+` > admin`)
	term.expect(0, `export LETHE_API_KEY=$(cat admin); lethe status --receipt-keys > keys && lethe key create a --roles read --owner-prefix a:`+keyIn+` > tenant`)
	term.expect(0, asTenant+`-o a:1 $(cat a:1)`+verified+` -o a:1`, "is that of this owner")
	term.expect(1, asTenant+`$(cat b:1)`+verified+` -o b:1`, "does not say what was erased")
}
