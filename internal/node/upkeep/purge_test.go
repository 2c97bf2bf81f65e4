package upkeep

import (
	"testing"

	"github.com/lanternway/lethe/internal/wire"
)

func TestAPassClaimsTheLeastThatItDidForARange(t *testing.T) {
	of := func(first, last uint32) wire.Range { return wire.Range{First: first, Last: last} }
	p := &pass{began: 100, marks: []mark{{of(0, 9), 50, 7}, {of(10, 19), 60, 8}, {places: of(15, 29)}}}
	for name, c := range map[string]struct {
		places wire.Range
		want   wire.PurgeClaim
	}{
		"a replica":            {of(0, 9), wire.PurgeClaim{Through: 50, Trimmed: 7}},
		"a child of one":       {of(10, 14), wire.PurgeClaim{Through: 60, Trimmed: 8}},
		"parts of two":         {of(5, 14), wire.PurgeClaim{}},
		"beside a staged copy": {of(10, 19), wire.PurgeClaim{}},
		"nothing":              {of(30, 39), wire.PurgeClaim{Absent: 100}},
	} {
		if got := p.claim(c.places); *got != c.want {
			t.Errorf("%s: got %+v, want %+v", name, *got, c.want)
		}
	}
}
