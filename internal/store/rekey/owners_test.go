package rekey

import (
	"testing"

	"github.com/lanternway/lethe/internal/wire"
)

func TestARekeyCrossesAPrefixWhenItsOwnersMayChange(t *testing.T) {
	for _, c := range []struct {
		from, to                    string
		open, committed, rolledBack int
	}{
		{"acme:eu:{id}", "globex:{id}", 0, 1, 0},
		{"globex:{id}", "acme:eu:{id}", 1, 1, 2},
		{"{id}", "v2:{id}", 0, 1, 0},
		{"ac{id}", "a:{id}", 0, 1, 0},
		{"{id}", "{id}:v2", 1, 2, 2},
		{"acme:{id}", "acme:v2:{id}", 0, 0, 0},
		{"globex:{id}", "acme2:{id}", 0, 0, 0},
	} {
		for state, want := range map[wire.RenameState]int{wire.BothNames: c.open, wire.NewNames: c.committed, wire.OldNames: c.rolledBack} {
			migration := wire.Migration{From: wire.Pattern{Owner: &c.from}, To: wire.Pattern{Owner: &c.to}}
			h, err := NewHistory([]wire.Rename{{Migration: migration, State: state}})
			if err != nil {
				t.Fatal(err)
			}
			if got := len(h.Crossings("acme:")); got != want {
				t.Errorf("%s to %s with %s names crosses acme: %d times, want %d", c.from, c.to, state, got, want)
			}
		}
	}
}
