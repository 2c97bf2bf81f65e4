package main

import (
	"encoding/json"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/cli/dev"
	"github.com/lanternway/lethe/internal/cli/dev/devtest"
	"github.com/lanternway/lethe/internal/edge/api"
)

func TestCursorsAndReceiptsOutliveARestore(t *testing.T) {
	t.Parallel()
	term, target := newTerminal(t), filepath.Join(t.TempDir(), "backups")
	erase := func(flags string) (erased api.Erased) {
		if err := json.Unmarshal([]byte(term.expect(0, "lethe erase --json "+flags).stdout), &erased); err != nil {
			t.Fatal(err)
		}
		return erased
	}
	var page api.Erasures
	goesOnWith := func(want ...api.Erased) {
		t.Helper()
		printed := term.expect(0, "lethe erasures --json --cursor '"+page.Cursor+"'").stdout
		if err := json.Unmarshal([]byte(printed), &page); err != nil || len(page.Erasures) != len(want) {
			t.Fatalf("got %s, want %v", printed, want)
		}
		for i, e := range page.Erasures {
			if e.Receipt != want[i].Receipt || e.OwnerID != want[i].OwnerID || e.Epoch != want[i].Epoch {
				t.Errorf("got %+v, want %+v", e, want[i])
			}
		}
	}
	goesOnWith()
	goesOnWith(erase("-o ana -k drink --reference 'ticket 1'"))
	inBackup := erase("-o bo -n notes --all --reference 'ticket 2'")
	term.expect(0, "lethe backup "+target)
	inEvidence := erase("-o cy --all --reference 'ticket 3'")
	term.expect(1, "lethe erasures --cursor "+page.Cursor+"A", "invalid_request")
	term.expect(1, "lethe node declare-destroyed --lost-cluster", "has not been restored")
	term.expect(1, "lethe node declare-destroyed", "either")
	before := term.expect(0, "lethe erasures", "\tkey\t1\t", `"ticket 1"`, `"ticket 2"`, `"ticket 3"`).stdout

	for _, p := range term.cluster.Processes() {
		p.Kill()
	}
	term.cluster = devtest.Start(t, dev.Config{Nodes: 1, Shards: 3, Gateways: 1, Lease: 2 * time.Second})
	term.expect(1, "lethe erasures --cursor "+page.Cursor, "cursor_lost", "another cluster's")
	term.expect(0, "lethe restore "+target)
	goesOnWith(inBackup, inEvidence, erase("-o ana --all"))
	if after := term.expect(0, "lethe erasures").stdout; !strings.HasPrefix(after, before) {
		t.Errorf("the feed was\n%s\nand is\n%s", before, after)
	}
	term.expect(0, "lethe receipt -o bo -n notes -- "+inBackup.Receipt, "may still be on the disks of the cluster that was lost")
	term.expect(0, "lethe receipt --json -o cy -- "+inEvidence.Receipt, `"state":"erased"`, `"lost_cluster":true`, `"replicas":[]`)
	term.expect(0, "lethe node declare-destroyed --lost-cluster")
	term.expect(0, "lethe receipt --wait -- "+inEvidence.Receipt, "an operator vouched")
	term.expect(0, "lethe audit", "backups/declare-destroyed")
}
