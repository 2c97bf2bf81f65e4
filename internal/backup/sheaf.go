package backup

import (
	"cmp"
	"slices"
	"sort"

	"github.com/lanternway/lethe/internal/base/memory"
)

// maxSheaf is how many notes about owners a restore holds for one shard, about 14 MB.
const maxSheaf = 1 << 17

// A sheaf gathers a bounded part of the evidence: all notes about whole shards, and all those
// of the lowest places that it wants. Journals are in the order of time, so the notes of higher
// places take another reading.
type sheaf struct {
	wants func(place memory.Hash) bool
	limit int

	general []Note         // about whole ranges
	owned   []Note         // of places below the end
	end     *memory.Hash   // nil if none was left out
	latest  memory.Time    // of all notes, wanted or not
	escorts []placedEscort // of the places that it wants, each place's oldest first

	// One owner's notes cannot be taken in parts. If they fill the sheaf, their plain erases are kept in a smaller form.
	folded   []erased
	foldedAt memory.Hash
}

// isWhole reports whether it has every note as it came.
func (s *sheaf) isWhole() bool { return s.end == nil && s.folded == nil }

func (s *sheaf) covers(place memory.Hash) bool { return s.end == nil || place.Compare(*s.end) < 0 }

func (s *sheaf) add(note Note) {
	if s.latest = max(s.latest, note.Time); note.Purged != nil {
		return
	}
	note.Erasure, note.Escort = nil, nil
	if !note.IsAboutAnOwner() {
		s.general = append(s.general, note)
		return
	}
	if s.limit > 0 && s.covers(note.Place) && s.wants(note.Place) {
		if s.owned = append(s.owned, note); len(s.owned) >= s.limit {
			s.trim()
		}
	}
}

// addOwn is for a note of the backup's own cluster. Only its escorts follow on from that backup.
func (s *sheaf) addOwn(note Note) {
	if e := note.Escort; e != nil {
		if s.latest = max(s.latest, e.Time); s.limit > 0 && s.covers(note.Place) && s.wants(note.Place) {
			s.escorts = append(s.escorts, placedEscort{Escort{Time: e.Time, Repairs: e.Repairs, run: e.run}, note.Place})
		}
	}
	s.add(note)
}

// trim leaves out the highest places, with about an eighth of the notes, but never the lowest.
func (s *sheaf) trim() {
	s.sort()
	end := s.owned[len(s.owned)*7/8].Place
	kept := sort.Search(len(s.owned), func(i int) bool {
		return s.owned[i].Place.Compare(end) >= 0 && s.owned[i].Place != s.owned[0].Place
	})
	if kept < len(s.owned) {
		s.cut(s.owned[kept].Place)
	}
	if end == s.owned[0].Place {
		s.fold()
	}
	s.limit = max(s.limit, len(s.owned)*8/7)
}

// cut leaves out the places from one on. The notes must be sorted.
func (s *sheaf) cut(end memory.Hash) {
	s.end, s.owned = &end, s.owned[:s.first(end)]
	if !s.covers(s.foldedAt) {
		s.folded = nil
	}
}

// fold is for notes of one owner. It spares the last erase, so that the owner still has a note.
func (s *sheaf) fold() {
	place := s.owned[0].Place
	if s.folded != nil && s.foldedAt != place {
		s.cut(s.foldedAt)
	}
	var last uint64
	for i := range s.owned {
		last = max(last, s.owned[i].Epoch)
	}
	s.foldedAt, s.owned = place, slices.DeleteFunc(s.owned, func(note Note) bool {
		folds := note.isPlainErase() && note.Epoch < last
		if folds {
			s.folded = append(s.folded, note.erased())
		}
		return folds
	})
}

// first returns where the notes from a place on begin.
func (s *sheaf) first(place memory.Hash) int {
	return sort.Search(len(s.owned), func(i int) bool { return s.owned[i].Place.Compare(place) >= 0 })
}

// of returns a copy of the notes of a place, and hands over its folded erases.
func (s *sheaf) of(place memory.Hash) (notes []Note, folded []erased) {
	rest := sheaf{owned: s.owned[s.first(place):]}
	if place == s.foldedAt {
		folded, s.folded = s.folded, nil
	}
	return slices.Clone(rest.take(place)), folded
}

// sort puts the notes by place, and then by time. The logged time of a place never goes
// back, through splits and restores.
func (s *sheaf) sort() {
	slices.SortStableFunc(s.general, func(a, b Note) int { return cmp.Compare(a.Time, b.Time) })
	slices.SortStableFunc(s.owned, func(a, b Note) int { return cmp.Or(a.Place.Compare(b.Place), cmp.Compare(a.Time, b.Time)) })
}

// take removes and returns the notes of a place. No lower one may have any left.
func (s *sheaf) take(place memory.Hash) (notes []Note) {
	count := sort.Search(len(s.owned), func(i int) bool { return s.owned[i].Place != place })
	notes, s.owned = s.owned[:count], s.owned[count:]
	return notes
}
