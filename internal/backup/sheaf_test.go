package backup

import (
	"testing"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

func TestASheafKeepsWithinItsLimit(t *testing.T) {
	const limit, each = 100, 4
	s := sheaf{wants: wire.Everywhere.Contains, limit: limit}
	for i := range each * 256 {
		if s.add(Note{Place: memory.Hash{byte(i * 77)}}); len(s.owned) > limit {
			t.Fatalf("it holds %d notes", len(s.owned))
		}
	}
	if s.sort(); len(s.owned) < limit/2 {
		t.Errorf("it has kept only %d notes", len(s.owned))
	}
	for place := (memory.Hash{}); s.covers(place); place[0]++ {
		if notes := s.take(place); len(notes) != each {
			t.Fatalf("place %s has %d notes", place, len(notes))
		}
	}
}
