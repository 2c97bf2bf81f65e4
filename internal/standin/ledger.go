package standin

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"
)

const (
	// goneWithin is how long after its deadline a record may still be handed on.
	goneWithin = 2 * time.Second
	// earlyBy is how much sooner a record may go, since two clocks differ.
	earlyBy = 1200 * time.Millisecond
)

// A ledger is what is known of one owner's records. It holds only bounds that
// are true whatever else happened, so an observation that comes late or never
// weakens the check but cannot fail it.
type ledger struct {
	records   []record // by revision
	revisions map[recordID]uint64
	refused   map[recordID]bool
	wipes     []erasure // of all the records
}

type record struct {
	sighting
	sentAt     moment // when its put was sent; longAgo if only reads have told of it
	knownAt    moment // it had been saved by then
	aliveAfter moment // no erase that ended before then has covered it
	missedAt   moment // a read had found it gone by then
	erase      erasure
}

// An erasure lasts from an erase's first send to its acknowledgement.
type erasure struct{ sent, acknowledged moment }

// A violation is an answer that breaks a promise.
type violation struct {
	Promise int    `json:"promise"` // from 1 to 5
	What    string `json:"what"`
}

func broken(promise int, format string, args ...any) *violation {
	return &violation{promise, fmt.Sprintf(format, args...)}
}

func (l *ledger) index(revision uint64) (int, bool) {
	return slices.BinarySearchFunc(l.records, revision, func(r record, revision uint64) int { return cmp.Compare(r.Revision, revision) })
}

// find returns a known record, or nil. The pointer is good until the next is learned.
func (l *ledger) find(id recordID) *record {
	revision, known := l.revisions[id]
	if !known {
		return nil
	}
	i, _ := l.index(revision)
	return &l.records[i]
}

// learn holds a sighting to all that is known, and returns its record.
func (l *ledger) learn(s sighting, o *observation) (*record, *violation) {
	i, taken := l.index(s.Revision)
	if taken && l.records[i].ID != s.ID {
		return nil, broken(3, "records %d and %d share revision %d", s.ID, l.records[i].ID, s.Revision)
	}
	if !taken {
		if earlier, known := l.revisions[s.ID]; known {
			return nil, broken(3, "record %d was written once, but has revisions %d and %d", s.ID, earlier, s.Revision)
		}
		if l.refused[s.ID] {
			return nil, broken(1, "the put of record %d was refused, but a read shows it", s.ID)
		}
		if l.revisions == nil {
			l.revisions = map[recordID]uint64{}
		}
		l.revisions[s.ID] = s.Revision
		l.records = slices.Insert(l.records, i, record{s, longAgo, never, longAgo, never, erasure{never, never}})
	}
	r := &l.records[i]
	r.knownAt, r.aliveAfter = min(r.knownAt, o.Ended), max(r.aliveAfter, o.Sent)
	return r, nil
}

// saved judges a put that was acknowledged.
func (l *ledger) saved(s sighting, o *observation) *violation {
	r, wrong := l.learn(s, o)
	if wrong != nil {
		return wrong
	}
	r.sentAt = o.Sent
	for i := len(l.records) - 1; l.records[i].Revision > s.Revision; i-- {
		if later := &l.records[i]; later.knownAt < o.Sent {
			return broken(3, "record %d got revision %d after another had %d", s.ID, s.Revision, later.Revision)
		}
	}
	return nil
}

// notSaved judges a put that the store says it did not apply.
func (l *ledger) notSaved(id recordID) *violation {
	if l.find(id) != nil {
		return broken(1, "the put of record %d was refused, but a read has shown it", id)
	}
	if l.refused == nil {
		l.refused = map[recordID]bool{}
	}
	l.refused[id] = true
	return nil
}

func (l *ledger) got(o *observation) *violation {
	if len(o.Shown) == 0 {
		if r := l.find(o.ID); r != nil && r.knownAt < o.Sent {
			return l.lacked(r, o)
		}
		return nil
	}
	if o.Shown[0].ID != o.ID {
		return broken(3, "a get of record %d returned record %d", o.ID, o.Shown[0].ID)
	}
	return l.showed(o.Shown[0], o)
}

const fromTheTop = math.MaxUint64

// listed judges a page of the records below a revision.
func (l *ledger) listed(o *observation, below uint64) *violation {
	above := below
	for _, s := range o.Shown {
		if s.Revision >= above {
			return broken(3, "a list is out of order at record %d", s.ID)
		}
		if wrong := l.showed(s, o); wrong != nil {
			return wrong
		}
		above = s.Revision
	}
	end, _ := l.index(below)
	left := o.Shown
	for i := end - 1; i >= 0 && (len(left) > 0 || !o.More); i-- {
		r := &l.records[i]
		if len(left) > 0 && left[0].Revision == r.Revision {
			left = left[1:]
		} else if showedNewer := len(left) < len(o.Shown); showedNewer || r.knownAt < o.Sent {
			if wrong := l.lacked(r, o); wrong != nil {
				return wrong
			}
		}
	}
	return nil
}

// showed judges a record that a read returned. It goes by the end of the read's
// validity, since the reader may hand the record on until then.
func (l *ledger) showed(s sighting, o *observation) *violation {
	r, wrong := l.learn(s, o)
	if wrong != nil {
		return wrong
	}
	erasedAt := r.erase.acknowledged
	for _, wipe := range l.wipes {
		if r.knownAt < wipe.sent {
			erasedAt = min(erasedAt, wipe.acknowledged)
		}
	}
	switch heldUntil, deadline := max(o.Sent, o.ValidUntil), r.knownAt+r.ID.lifetime(); {
	case erasedAt < heldUntil:
		return broken(2, "record %d could be handed on %v after its erase was acknowledged", r.ID, heldUntil-erasedAt)
	case deadline+goneWithin < heldUntil:
		return broken(2, "record %d could be handed on %v after its deadline", r.ID, heldUntil-deadline)
	case r.missedAt < o.Sent:
		return broken(2, "record %d came back %v after a read had found it gone", r.ID, o.Sent-r.missedAt)
	}
	return nil
}

// lacked judges a read that left out a record which had been saved before it.
func (l *ledger) lacked(r *record, o *observation) *violation {
	mayBeDead := r.erase.sent < o.Ended || r.sentAt+r.ID.lifetime()-earlyBy < o.Ended && r.ID.lifetime() == briefLifetime
	for _, wipe := range l.wipes {
		mayBeDead = mayBeDead || wipe.sent < o.Ended && wipe.acknowledged > r.aliveAfter
	}
	if !mayBeDead {
		return broken(3, "a read lacks record %d, which was known to be saved %v before it was sent", r.ID, o.Sent-r.knownAt)
	}
	r.missedAt = min(r.missedAt, o.Ended)
	return nil
}
