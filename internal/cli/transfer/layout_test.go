package transfer

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/cli/dev/devtest"
	"github.com/lanternway/lethe/internal/wire"
)

func (s *site) moveNamespace(version memory.Version) {
	ctx := devtest.Context(s.t)
	m := client.Migration{Name: "m", Version: version, From: wire.Pattern{Namespace: &[]string{"n0"}}, To: wire.Pattern{Namespace: &[]string{"moved"}}}
	s.must(s.StartMigration(ctx, m, client.MigrationOptions{}))
	devtest.Eventually(s.t, func() error {
		status, err := s.Migration(ctx, m.Name)
		if err == nil && status.State != wire.Moved {
			err = fmt.Errorf("it is %s", status.State)
		}
		return err
	})
}

func TestAnExportHasOneLayoutOrFails(t *testing.T) {
	t.Parallel()
	for story, c := range map[string]struct {
		meanwhile func(*site)
		want      error
	}{
		"a re-key at its version starts":       {func(s *site) { s.moveNamespace(1) }, errOtherLayout},
		"its version reaches a re-key's":       {func(s *site) { s.moveNamespace(2); s.gateway.Version = 2 }, errOtherLayout},
		"a re-key above its version starts":    {func(s *site) { s.moveNamespace(2) }, nil},
		"its version rises without any re-key": {func(s *site) { s.gateway.Version = 2 }, nil},
	} {
		for _, sizes := range [][]int{{2 * exportPageSize}, {1, 1}} {
			t.Run(fmt.Sprint(story, sizes), func(t *testing.T) {
				s, begun := newSite(t), false
				for i, size := range sizes {
					s.load(strings.NewReader(lines(fmt.Sprint("owner", i), size)), Imported{Imported: size})
				}
				exporter := Exporter{Gateway: s.gateway, Out: writerFunc(func(page []byte) (int, error) {
					if !begun {
						begun = true
						c.meanwhile(s)
					}
					return len(page), nil
				})}
				if err := exporter.All(devtest.Context(t)); !errors.Is(err, c.want) {
					t.Errorf("got %v, want %v", err, c.want)
				}
			})
		}
	}
}
