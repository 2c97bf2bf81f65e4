package transfer

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/base/memory"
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

func TestAnImportWaitsForItsKeysRateUnlessItIsInDoubt(t *testing.T) {
	t.Parallel()
	const paidAfter = 10 * patience
	for first, want := range map[memory.Code]memory.Code{memory.Unavailable: "", memory.OutcomeUnknown: memory.Overloaded} {
		synctest.Test(t, func(t *testing.T) {
			start, attempts := time.Now(), 0
			err := repeat(t.Context(), func(bool) error {
				attempts++
				owed := paidAfter - time.Since(start)
				switch {
				case attempts == 1:
					return &memory.Error{Code: first}
				case owed > 0:
					return &memory.Error{Code: memory.Overloaded, Scope: memory.KeyRate, RetryAfter: owed}
				}
				return nil
			})
			if got := memory.CodeOf(err); got != want || err == nil && attempts != 3 {
				t.Errorf("after %s: got %v in %d attempts, want %q", first, err, attempts, want)
			}
		})
	}
}
