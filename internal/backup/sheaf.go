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
	limit int // one owner may pass it

	general []Note       // eras and marks
	owned   []Note       // of places below the end
	end     *memory.Hash // nil if none was left out
	latest  memory.Time  // of all notes, wanted or not
}

func (s *sheaf) covers(place memory.Hash) bool { return s.end == nil || place.Compare(*s.end) < 0 }

func (s *sheaf) add(note Note) {
	s.latest = max(s.latest, note.Time)
	if note.Era != nil || note.Marks != nil {
		s.general = append(s.general, note)
	} else if s.limit > 0 && s.covers(note.Place) && s.wants(note.Place) {
		if s.owned = append(s.owned, note); len(s.owned) >= s.limit {
			s.trim()
		}
	}
}

// trim leaves out the highest places, with about an eighth of the notes, but never the lowest.
func (s *sheaf) trim() {
	s.sort()
	end := s.owned[len(s.owned)*7/8].Place
	kept := sort.Search(len(s.owned), func(i int) bool {
		return s.owned[i].Place.Compare(end) >= 0 && s.owned[i].Place != s.owned[0].Place
	})
	if kept < len(s.owned) {
		s.end, s.owned = new(s.owned[kept].Place), s.owned[:kept]
	}
	s.limit = max(s.limit, kept*8/7)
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
