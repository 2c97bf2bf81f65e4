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

func TestTheFeedGoesOnFromItsCursorUntilARestore(t *testing.T) {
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
	goesOnWith(inBackup, inEvidence)
	term.expect(0, "lethe erasures", "\tkey\t1\t", `"ticket 1"`, `"ticket 2"`, `"ticket 3"`)

	for _, p := range term.cluster.Processes() {
		p.Kill()
	}
	lostAt := time.Now().UTC().Format(time.RFC3339Nano)
	term.cluster = devtest.Start(t, dev.Config{Nodes: 1, Shards: 3, Gateways: 1, Lease: 2 * time.Second})
	term.expect(0, "lethe restore "+target+" --lost-at "+lostAt)
	term.expect(1, "lethe erasures --cursor "+page.Cursor, "cursor_lost", "restored")
	page.Cursor = ""
	goesOnWith()
	goesOnWith(erase("-o ana --all"))
}

func TestTheFeedNamesTheKeyThatErasedAndRefusesAConfinedOne(t *testing.T) {
	t.Parallel()
	term := newTerminal(t)
	newKey := func(flags string) string {
		return " --api-key " + strings.TrimSpace(term.expect(0, "lethe key create "+flags).stdout)
	}
	admin := newKey("root --roles admin")
	tenant := newKey("acme --roles erase,read --owner-prefix acme:" + admin)
	term.expect(0, "lethe erase -o acme:ana --all"+tenant)
	id := strings.Split(term.expect(0, "lethe erasures"+admin).stdout, "\t")[5]
	term.expect(0, "lethe key list"+admin+" | grep acme", id+" ")
	term.expect(1, "lethe erasures"+tenant, "forbidden", "confined")
}
