package transfer

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/cli/dev"
	"github.com/lanternway/lethe/internal/cli/dev/devtest"
	"github.com/lanternway/lethe/internal/wire"
)

func TestAnExportWaitsForItsKeysRate(t *testing.T) {
	t.Parallel()
	const owners, rate = 100, 40
	s, ctx := newSiteWith(t, dev.Config{Nodes: 1, Shards: 1}), devtest.Context(t)
	for i := range owners {
		s.load(strings.NewReader(lines(fmt.Sprint("user", i), 1)), Imported{Imported: 1})
	}
	admin, err := s.cluster.NewKey(ctx)
	s.must(nil, err)
	s.gateway.APIKey, _, err = s.WithKey(admin).CreateKey(ctx, client.KeySpec{Name: "slow", Roles: []wire.Role{wire.ReadRole}, Rate: rate})
	s.must(nil, err)

	var file bytes.Buffer
	s.must(nil, (&Exporter{Gateway: s.gateway, Out: &file}).All(ctx))
	if got := bytes.Count(file.Bytes(), []byte("\n")); got != owners {
		t.Errorf("the export has %d lines, want %d", got, owners)
	}
}
