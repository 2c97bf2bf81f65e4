package main

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/cli/dev"
	"github.com/lanternway/lethe/internal/cli/dev/devtest"
)

func TestARestoreUntilATimeUndoesABadWriteAndNoErase(t *testing.T) {
	t.Parallel()
	term, dir := newTerminal(t), filepath.Join(t.TempDir(), "backups")
	term.expect(2, "lethe backup --lag 1s --no-increments "+dir, "can't be used together")
	term.expect(1, "lethe backup --lag 2m "+dir, "lag_seconds must be from 1 to 60")
	term.expect(0, "lethe backup --lag 1s "+dir, "Writes follow within 1 s")
	term.expect(0, `lethe put -o ana -k drink --ttl 1h '"tea"' && lethe put -o bo -k drink --ttl 1h 1`)
	until := " --until " + time.Now().UTC().Format(time.RFC3339Nano)
	term.expect(0, `lethe put -o ana -k drink --ttl 1h '"garbage"' && lethe put -o cy -k drink --ttl 1h 1 && lethe erase -o bo --all`)
	term.expect(0, "until lethe backup verify "+dir+" | grep -q '2 memories live'; do sleep 0.2; done")
	term.expect(0, "lethe backup verify "+dir+until, "1 memory live; left out 1 erased")

	lost := term.cluster
	term.cluster = devtest.Start(t, dev.Config{Nodes: 1, Gateways: 1, Lease: 2 * time.Second})
	restore := "lethe restore " + dir + lose(lost.Processes())
	term.expect(1, restore+until+" --clocks-were-ahead", "no time to restore until")
	term.expect(1, restore+" --rehearsal --until 2001-01-01T00:00:00Z", "the earliest time")
	term.expect(2, restore+until, "for good", "before the loss", "--yes")
	term.expect(0, restore+until+" --yes", "1 memory live", "It has every write that was confirmed before")
	term.expect(0, "lethe get -o ana -k drink", "tea")
	term.expect(1, "lethe get -o bo -k drink")
}
