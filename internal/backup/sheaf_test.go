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

func TestASheafKeepsWithinItsLimitForOneOwner(t *testing.T) {
	s := sheaf{wants: func(memory.Hash) bool { return true }, limit: 100}
	for epoch := range uint64(1000) {
		s.add(Note{Epoch: epoch + 1})
	}
	if len(s.owned) > 100 {
		t.Errorf("it holds %d notes", len(s.owned))
	}
	if notes, folded := s.of(memory.Hash{}); len(withErases(folded, notes)) != 1000 {
		t.Errorf("it has %d notes and %d folded erases", len(notes), len(folded))
	}
}
