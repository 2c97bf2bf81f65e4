// Package ledger judges lists, gets and puts as they come, at the rate of a load
// test. Package check proves more of a history, but only once it has all of it.
package ledger

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
)

const (
	// goneWithin is how long after its deadline a record may still be handed on.
	goneWithin = 2 * time.Second
	// earlyBy is how much sooner a record may go, since two clocks differ.
	earlyBy = 1200 * time.Millisecond
)

// A Ledger is what is known of the records that one list shows. It holds only bounds
// that are true whatever else happened, so a call that comes late or never
// weakens the check but cannot fail it.
type Ledger struct {
	Lifetime func(ID) time.Duration // from its put, or Never
	// CallersRank is for a store whose revisions are drawn before their puts are sent,
	// so that a record may appear below a newer one.
	CallersRank bool

	records   []record // by revision
	revisions map[ID]uint64
	refused   map[ID]bool
	wipes     []erasure // of all the records
}

type record struct {
	Sighting
	sentAt     Moment // when its put was sent; LongAgo if only reads have told of it
	knownAt    Moment // it had been saved by then
	aliveAfter Moment // no erase that ended before then has covered it
	missedAt   Moment // a read had found it gone by then
	erase      erasure
}

// A Violation is an answer that breaks a promise.
type Violation struct {
	Promise int    `json:"promise"` // from 1 to 5
	What    string `json:"what"`
}

// Broken returns a violation of a promise.
func Broken(promise int, format string, args ...any) *Violation {
	return &Violation{promise, fmt.Sprintf(format, args...)}
}

// Judge holds a call to all that is known, and learns from it.
func (l *Ledger) Judge(c *Call) *Violation {
	switch {
	case c.Code != "" && c.Code != memory.OutcomeUnknown && c.Operation == Put:
		return l.notSaved(c.ID)
	case c.Code != "":
		return nil
	case c.Operation == Put:
		return l.Saved(c.Shown[0], c)
	case c.Operation == List:
		return l.Listed(c, FromTheTop)
	case c.Garbled:
		return garbled
	}
	return l.got(c)
}

var garbled = Broken(3, "a read returned a name or a value that nobody wrote")

func (l *Ledger) index(revision uint64) (int, bool) {
	return slices.BinarySearchFunc(l.records, revision, func(r record, revision uint64) int { return cmp.Compare(r.Revision, revision) })
}

// find returns a known record, or nil. The pointer is good until the next is learned.
func (l *Ledger) find(id ID) *record {
	revision, known := l.revisions[id]
	if !known {
		return nil
	}
	i, _ := l.index(revision)
	return &l.records[i]
}

// learn holds a sighting to all that is known, and returns its record.
func (l *Ledger) learn(s Sighting, c *Call) (*record, *Violation) {
	i, taken := l.index(s.Revision)
	if taken && l.records[i].ID != s.ID {
		return nil, Broken(3, "records %d and %d share revision %d", s.ID, l.records[i].ID, s.Revision)
	}
	if !taken {
		if earlier, known := l.revisions[s.ID]; known {
			return nil, Broken(3, "record %d was written once, but has revisions %d and %d", s.ID, earlier, s.Revision)
		}
		if l.refused[s.ID] {
			return nil, Broken(1, "the put of record %d was refused, but a read shows it", s.ID)
		}
		if l.revisions == nil {
			l.revisions = map[ID]uint64{}
		}
		l.revisions[s.ID] = s.Revision
		l.records = slices.Insert(l.records, i, record{s, LongAgo, Never, LongAgo, Never, erasure{Never, Never}})
	}
	r := &l.records[i]
	r.knownAt, r.aliveAfter = min(r.knownAt, c.Ended), max(r.aliveAfter, c.Sent)
	return r, nil
}

// Saved judges a put that was acknowledged.
func (l *Ledger) Saved(s Sighting, c *Call) *Violation {
	r, wrong := l.learn(s, c)
	if wrong != nil {
		return wrong
	}
	r.sentAt = c.Sent
	for i := len(l.records) - 1; l.records[i].Revision > s.Revision; i-- {
		if later := &l.records[i]; later.knownAt < c.Sent {
			return Broken(3, "record %d got revision %d after another had %d", s.ID, s.Revision, later.Revision)
		}
	}
	return nil
}

// notSaved judges a put that the store says it did not apply.
func (l *Ledger) notSaved(id ID) *Violation {
	if l.find(id) != nil {
		return Broken(1, "the put of record %d was refused, but a read has shown it", id)
	}
	if l.refused == nil {
		l.refused = map[ID]bool{}
	}
	l.refused[id] = true
	return nil
}

func (l *Ledger) got(c *Call) *Violation {
	if len(c.Shown) == 0 {
		if r := l.find(c.ID); r != nil && r.knownAt < c.Sent {
			return l.lacked(r, c)
		}
		return nil
	}
	if c.Shown[0].ID != c.ID {
		return Broken(3, "a get of record %d returned record %d", c.ID, c.Shown[0].ID)
	}
	return l.showed(c.Shown[0], c)
}

// FromTheTop is above every revision.
const FromTheTop = math.MaxUint64

// Listed judges a page of the records below a revision.
func (l *Ledger) Listed(c *Call, below uint64) *Violation {
	if c.Garbled {
		return garbled
	}
	above := below
	for _, s := range c.Shown {
		if s.Revision >= above {
			return Broken(3, "a list is out of order at record %d", s.ID)
		}
		if wrong := l.showed(s, c); wrong != nil {
			return wrong
		}
		above = s.Revision
	}
	end, _ := l.index(below)
	left := c.Shown
	for i := end - 1; i >= 0 && (len(left) > 0 || !c.More); i-- {
		r := &l.records[i]
		if len(left) > 0 && left[0].Revision == r.Revision {
			left = left[1:]
		} else if showedNewer := len(left) < len(c.Shown) && !l.CallersRank; showedNewer || r.knownAt < c.Sent {
			if wrong := l.lacked(r, c); wrong != nil {
				return wrong
			}
		}
	}
	return nil
}

// showed judges a record that a read returned. It goes by the end of the read's
// validity, since the reader may hand the record on until then.
func (l *Ledger) showed(s Sighting, c *Call) *Violation {
	r, wrong := l.learn(s, c)
	if wrong != nil {
		return wrong
	}
	erasedAt := l.erasedAt(r)
	switch heldUntil, deadline := max(c.Sent, c.ValidUntil), r.knownAt+l.Lifetime(r.ID); {
	case erasedAt < heldUntil:
		return Broken(2, "record %d could be handed on %v after its erase was acknowledged", r.ID, heldUntil-erasedAt)
	case deadline+goneWithin < heldUntil:
		return Broken(2, "record %d could be handed on %v after its deadline", r.ID, heldUntil-deadline)
	case r.missedAt < c.Sent:
		return Broken(2, "record %d came back %v after a read had found it gone", r.ID, c.Sent-r.missedAt)
	}
	return nil
}

// lacked judges a read that left out a record which had been saved before it.
func (l *Ledger) lacked(r *record, c *Call) *Violation {
	mayBeDead := r.erase.sent < c.Ended || l.Lifetime(r.ID) != Never && r.sentAt+l.Lifetime(r.ID)-earlyBy < c.Ended
	for _, wipe := range l.wipes {
		mayBeDead = mayBeDead || wipe.sent < c.Ended && wipe.acknowledged > r.aliveAfter
	}
	if !mayBeDead {
		return Broken(3, "a read lacks record %d, which was known to be saved %v before it was sent", r.ID, c.Sent-r.knownAt)
	}
	r.missedAt = min(r.missedAt, c.Ended)
	return nil
}
