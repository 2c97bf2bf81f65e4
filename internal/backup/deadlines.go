package backup

import (
	"cmp"
	"slices"
	"sort"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/barrier"
)

// A restored record goes through the notes on its deadline in their order. It never outlives the
// deadline in its backup, and once any has passed, no later note brings it back. Every shortening
// has a note, so one that is missing can only have extended the record.

// An ending is a deadline, and when it was given. The zero ending is none.
type ending struct{ at, given memory.Time }

func (n *Note) ending() ending { return ending{cmp.Or(n.Deadline, memory.Time(n.Until)), n.Time} }

func (e ending) passedBy(t memory.Time) bool { return e.at != 0 && e.at <= t }

func (e ending) orSooner(other ending) ending {
	if other.at != 0 && (e.at == 0 || other.at < e.at) {
		return other
	}
	return e
}

// A tie is a shared lifetime that a record may have.
type tie struct {
	lifetime memory.Hash
	ends     ending
	// firm is from below store floor 6, where the record may have left without a note. So no extension lifts it.
	firm ending
}

func (t tie) ending() ending { return t.firm.orSooner(t.ends) }

// A span is the deadlines that a record has by some note.
type span struct {
	backedUp barrier.Carried
	from     int  // it reflects the notes before this one
	thread   tie  // the one in its backup, whether or not it is still there
	stale    bool // an escort may give that a later deadline than the backup's

	own     ending
	ties    []tie
	sources erasure // of one that it was given since
	gained  []int   // the notes of those
	bases   []spanAtBase
}

// An erasure is an erase, and its place among the notes, since those of a batch have one time. That is
// counted from their end, and so is negative. The zero erasure is none.
type erasure struct {
	ending
	note int
}

func (e erasure) orEarlier(other erasure) erasure {
	if other.at != 0 && (e.at == 0 || other.note < e.note) {
		return other
	}
	return e
}

func (h *history) spanOf(record *barrier.Carried) span {
	s := span{backedUp: *record}
	if record.ExpiresWith != nil && len(h.notes) > 0 {
		s.thread.lifetime = h.chapters[0].rules.LifetimeScope(h.place, *record.ExpiresWith)
		s.ties, s.stale = []tie{s.thread}, h.escorted
	}
	return s
}

// after returns the first note that an escort of that time does not reflect.
func (h *history) after(t memory.Time) int {
	return sort.Search(len(h.notes), func(i int) bool { return h.notes[i].Time > t })
}

// ending leaves out the sources.
func (s *span) ending() ending {
	e := s.own
	for _, t := range s.ties {
		e = e.orSooner(t.ending())
	}
	return e
}

// live takes a span through a chapter, in which the record had the names of these scopes.
func (h *history) live(s *span, c *chapter, scopes []memory.Hash) {
	own := slices.Clone(c.deadlines[memory.Hash{}]) // those of bases
	for _, scope := range scopes {
		own = append(own, c.deadlines[scope]...)
	}
	slices.Sort(own)
	from := s.from
	reflected, _ := slices.BinarySearch(own, from)
	for _, next := range append(own[reflected:], len(h.notes)) {
		for i := range s.ties {
			s.ties[i] = h.follow(c, stretch{s.ties[i], from, next})
		}
		s.thread = h.follow(c, stretch{s.thread, from, next})
		if from = next; next < len(h.notes) {
			s.take(&h.notes[next], next-len(h.notes))
		}
	}
}

// take applies a note on the record itself.
func (s *span) take(note *Note, number int) {
	noted := note.ending()
	switch erased := (erasure{noted, number + int(note.toErase)}); {
	case note.baseOf != 0:
		s.passBase(int(note.baseOf))
	case s.ending().passedBy(note.Time):
	case s.sources.at != 0 && s.sources.note < number:
	case note.Anew:
		s.sources, s.gained = erased, []int{number}
	case note.Derived:
		s.sources, s.gained = s.sources.orEarlier(erased), append(s.gained, number)
	case note.Until != 0 && note.Joins():
		s.own, s.ties = ending{}, []tie{{lifetime: note.Lifetime, ends: noted}}
	case note.Until != 0:
		s.own, s.ties = noted, nil
	case note.Joins():
		if !slices.ContainsFunc(s.ties, func(t tie) bool { return t.lifetime == note.Lifetime }) {
			s.ties = append(s.ties, tie{lifetime: note.Lifetime})
		}
	default:
		s.own = s.own.orSooner(noted)
	}
}

// A stretch is a tie on its way between two of a history's notes.
type stretch struct {
	tie
	from, to int
}

// follow applies a chapter's notes on a shared lifetime. It remembers the result, which most of a thread's records ask for.
func (h *history) follow(c *chapter, way stretch) tie {
	notes := c.deadlines[way.lifetime]
	if len(notes) == 0 {
		return way.tie
	}
	if t, known := c.followed[way]; known {
		return t
	}
	t := way.tie
	first, _ := slices.BinarySearch(notes, way.from)
	end, _ := slices.BinarySearch(notes, way.to)
	for _, i := range notes[first:end] {
		switch note := &h.notes[i]; {
		case c.Fences.Store < memory.WholeVersion:
			t.firm = t.firm.orSooner(note.ending())
		case note.Until == 0:
			t.ends = t.ends.orSooner(note.ending())
		case t.ends.at == 0 || note.ending().at < t.ends.at: // an extension ends nothing, though the thread may have begun anew
		case !t.ends.passedBy(note.Time):
			t.ends = note.ending()
		}
	}
	c.followed[way] = t
	return t
}

// give sets the record's deadline, and has it renew for the lifetime that came with that.
// It stays in the thread of its backup if they end together.
func (s *span) give(record *barrier.Carried) {
	backedUp := ending{at: s.backedUp.ExpiresAt}
	e := backedUp.orSooner(s.ending()).orSooner(s.sources.ending)
	record.ExpiresAt, record.Renewal, record.ExpiresWith = e.at, s.backedUp.Renewal, s.backedUp.ExpiresWith
	if e != backedUp {
		record.Renewal.TTL = e.at.Sub(e.given)
	}
	if e.at != backedUp.orSooner(s.thread.ending()).at || s.stale && !s.hasOnly(s.thread.lifetime) {
		record.ExpiresWith = nil
	}
}

// nextErases are the first erases, from some note to the end of its cluster, that may have taken derived records.
type nextErases struct {
	any      erasure
	bySource map[memory.Hash]erasure
}

// of returns the first that may have covered one of a note's new ancestors.
func (next nextErases) of(note *Note) (erased erasure) {
	if len(note.Sources) == 0 && !note.Anew { // from below store floor 6
		return next.any
	}
	for _, source := range note.Sources {
		erased = erased.orEarlier(next.bySource[source])
	}
	return erased
}

// endWithSources gives each note of new ancestors the time of its cluster's next erase that may have covered one of them,
// as its Deadline. It leaves out the notes that bear on no record, and works in place. It also returns the first erases after each restore.
func endWithSources(notes []Note) ([]Note, map[int]nextErases) {
	first, erases := len(notes), map[int]nextErases{}
	lastHeir := 0 // of the restores whose bases reflect the note; later ones have lost its ancestors
	for _, note := range slices.Backward(notes) {
		switch next, number := erases[note.restores], first-1-len(notes); {
		case note.Rekeyed:
			continue
		case note.baseOf != 0:
			lastHeir = max(lastHeir, int(note.baseOf))
		case !note.Derived:
		case note.Epoch != 0:
			if next.any = (erasure{ending{at: note.Time}, number}); next.bySource == nil {
				next.bySource = map[memory.Hash]erasure{}
			}
			for _, source := range note.Sources {
				next.bySource[source] = next.any
			}
			erases[note.restores] = next
		default:
			erased := next.of(&note)
			for heir := note.restores + 1; heir <= lastHeir; heir++ {
				note.erasedByHeir = note.erasedByHeir || erases[heir].of(&note).at != 0
			}
			if note.Deadline, note.toErase = erased.at, int32(erased.note-number); note.Deadline == 0 && !note.Anew && !note.erasedByHeir {
				continue
			}
		}
		first--
		notes[first] = note
	}
	return notes[first:], erases
}
