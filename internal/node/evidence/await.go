package evidence

import (
	"slices"
	"time"

	"github.com/lanternway/lethe/internal/backup"
	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/shard"
	"github.com/lanternway/lethe/internal/store/shard/journal"
	"github.com/lanternway/lethe/internal/wire"
)

// A Note is how far the target must have a shard's journal. The zero Note asks for nothing.
type Note struct {
	stream wire.Stream
	number uint64
}

// IsZero reports whether there is nothing to wait for.
func (n Note) IsZero() bool { return n.number == 0 }

// NoteFor returns the note that the answer to an applied request must wait for.
func (s *Shipper) NoteFor(req *wire.Request, outcome *shard.Outcome) Note {
	j := s.journal()
	if outcome.Note >= j.Last.Note {
		return Note{j.Stream, outcome.Note}
	}
	if s.isOverdue(req, outcome.Response) || outcome.Response.Err == nil && s.owes(s.shard.State(), req) {
		return Note{j.Stream, j.Last.Note}
	}
	return Note{j.Stream, outcome.Note}
}

// NoteOfErase returns a note that covers an erase which was applied at a logged time.
func (s *Shipper) NoteOfErase(at memory.Time) (note Note, _ error) {
	j := s.journal()
	err := s.shard.Read(func(r kv.Reader) error {
		owed, err := j.MayOwe(r, at)
		if owed {
			note = Note{j.Stream, j.Last.Note}
		}
		return err
	})
	return note, err
}

// Lacks reports whether the target may not have a note yet.
func (s *Shipper) Lacks(note Note) bool {
	j := s.journal()
	return note.stream == j.Stream && note.number > j.Shipped
}

// owes reports whether the target may lack a note that bears on the deadlines of a
// request, which this shard or a child of it has applied.
func (s *Shipper) owes(writer *shard.State, req *wire.Request) (owes bool) {
	j := s.journal()
	if j.Shipped >= j.Last.Note {
		s.owed = journal.Owed{}
		return false
	}
	if j.AwaitsParent() {
		if parent := s.parentOf(j); parent == nil || parent.owes(writer, req) {
			return true
		}
	}
	ok := s.read(func(r kv.Reader) (err error) {
		owes, err = s.owed.Concerns(r, s.shard.State().Journaled(), j.Shipped, writer.Rules(), req)
		return err
	})
	return owes || !ok
}

// parentOf returns that of the shard which a journal was split off from, or nil if this node lacks its notes.
func (s *Shipper) parentOf(j backup.Journal) *Shipper {
	parent := s.shard.ShipperOf(j.Parent.Shard)
	if parent == nil || !holdsSplit(parent.shard.State(), j) {
		return nil
	}
	return parent
}

// IndexOwed does a turn's work on the indexes that NoteFor needs, and reports whether more is left.
// A write that applied before then would have to wait for every note.
func (s *Shipper) IndexOwed() (more bool) {
	j := s.journal()
	if j.Shipped >= j.Last.Note {
		return false
	}
	if s.shard.State().Journaled().MayBeOverdue() && s.indexOverdue() {
		return true
	}
	if j.AwaitsParent() {
		if parent := s.parentOf(j); parent != nil && parent.IndexOwed() {
			return true
		}
	}
	return s.catchUpOwed(j.Shipped)
}

func (s *Shipper) catchUpOwed(shipped uint64) (more bool) {
	s.read(func(r kv.Reader) (err error) {
		more, err = s.owed.CatchUp(r, s.shard.State().Journaled(), shipped)
		return err
	})
	return more
}

type awaitedNote struct {
	Note
	done func(unconfirmed *memory.Error)
}

// Await calls done once the target has a note, or with a refusal if that takes too long.
func (s *Shipper) Await(note Note, done func(unconfirmed *memory.Error)) {
	now := s.loop.Now()
	giveUpAt := now + patience
	if s.failure != nil {
		giveUpAt = max(s.failingSince+patience, now+2*Retry)
	}
	s.awaitUntil(note, giveUpAt, done)
}

func (s *Shipper) awaitUntil(note Note, giveUpAt time.Duration, done func(unconfirmed *memory.Error)) {
	awaited := &awaitedNote{note, done}
	if s.settle(awaited) {
		return
	}
	s.waiting = append(s.waiting, awaited)
	s.giveUp(awaited, giveUpAt)
	s.loop.At(s.loop.Now(), s.Ship) // after the other entries that apply with this one
}

func (s *Shipper) giveUp(awaited *awaitedNote, at time.Duration) {
	s.loop.At(at, func(time.Duration) {
		if i := slices.Index(s.waiting, awaited); i >= 0 {
			s.waiting = slices.Delete(s.waiting, i, i+1)
			awaited.done(s.unconfirmed(awaited.Note))
		}
	})
}

var errUnlogged = memory.Errorf(memory.OutcomeUnknown, "the backup target has the evidence, but the leader could not log that")

func (s *Shipper) unconfirmed(note Note) *memory.Error {
	if note.stream == s.journal().Stream && !s.Lacks(note) {
		return errUnlogged
	}
	return memory.Errorf(wire.Unconfirmed, "this has taken effect, and no read returns what it erased or ended. "+
		"But its acknowledgement waits for the backup target (%s), and until then a restore could undo it. "+
		"Repeat it once the target is back; `lethe backup status` shows when", s.cause())
}

// Settle ends the waits that are over.
func (s *Shipper) Settle() {
	waiting := s.waiting
	s.waiting = nil
	for _, awaited := range waiting {
		if !s.settle(awaited) {
			s.waiting = append(s.waiting, awaited)
		}
	}
}

var errStateGone = memory.Errorf(memory.OutcomeUnknown, "the replica was deleted or replaced before the backup target had the evidence")

// settle ends a wait if the target has the note or has been given up since, or if
// this replica can no longer tell.
func (s *Shipper) settle(a *awaitedNote) (ended bool) {
	switch {
	case a.IsZero():
		a.done(nil)
	case !s.shard.State().Founded(): // and so has no journal, whether or not the shard has
		a.done(errStateGone)
	case s.Lacks(a.Note), a.stream == s.stream && a.number > s.shard.State().Journal().Shipped:
		return false
	default:
		a.done(nil)
	}
	return true
}
