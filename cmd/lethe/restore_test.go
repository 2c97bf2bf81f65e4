package main

import (
	"errors"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/cli/dev"
	"github.com/lanternway/lethe/internal/cli/dev/devtest"
)

func TestARestoreUntilATimeUndoesABadRelease(t *testing.T) {
	t.Parallel()
	term, dir := newTerminal(t), filepath.Join(t.TempDir(), "backups")
	term.expect(0, "lethe backup --no-continuous "+dir, "It is not continuous")
	term.expect(0, "lethe backup --continuous", "It is continuous. Restorable until")
	term.expect(0, `for owner in ana bo; do lethe put -o $owner -k drink --ttl 1h '"tea"'; done`)
	until := " --until " + time.Now().Format(time.RFC3339Nano)
	term.expect(0, `for owner in ana bo cy di; do lethe put -o $owner -k drink --ttl 1h '"mud"'; done; lethe erase -o bo --all`)
	devtest.Eventually(t, func() error {
		if verified := term.expect(0, "lethe backup verify "+dir); !strings.Contains(verified.stdout, "3 memories live; left out 1 erased") {
			return errors.New(verified.stdout)
		}
		return nil
	})

	term.cluster = devtest.Start(t, dev.Config{Nodes: 1, Shards: 3, Gateways: 1})
	restore := "lethe restore --rehearsal " + dir
	term.expect(2, restore+" --until yesterday", "--until")
	term.expect(1, restore+" --until 2999-01-01T00:00:00Z", "a time that has passed")
	term.expect(1, restore+" --until 1999-01-01T00:00:00Z", "the earliest time")
	term.expect(0, restore+until, "1 memory live; left out 1 erased", "with the writes up to")
	term.expect(0, "lethe get -o ana -k drink", "tea")
}
