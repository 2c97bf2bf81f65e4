package backup

import (
	"encoding/json"
	"errors"
	"slices"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/barrier"
	"github.com/lanternway/lethe/internal/store/erase"
	"github.com/lanternway/lethe/internal/wire"
)

// The bounds of a shipment's escorts, which are read on the node's loop. The newest records come first.
const (
	escortRows         = 4 * wire.MaxOps // of one owner
	escortBytes        = wire.MaxRequestBytes + earlierEscortBytes
	earlierEscortBytes = 2 << 20 // beyond that, only what was written with its erases or later
	// So much costs about as much as the evidence itself. It may use the reserve of a full target, and a slow link that many shards share.
	lightEscortBytes = 4 << 10
)

// An Erasing is what a shipment erases from one owner.
type Erasing struct {
	Place       memory.Hash
	First, Last memory.Time // of its erases
	Whole       memory.Time // when it last erased the whole owner, or zero

	at    int    // its last erase, among the notes
	epoch uint64 // of that
}

// Erasings returns one for each owner.
func (s *Shipment) Erasings(hasher memory.Hasher) (all []Erasing, _ error) {
	index := map[memory.Hash]int{}
	for at, raw := range s.Notes {
		var note Note
		if err := json.Unmarshal(raw, &note); err != nil {
			return nil, err
		}
		if note.Epoch == 0 {
			continue
		}
		if _, known := index[note.Place]; !known {
			index[note.Place], all = len(all), append(all, Erasing{Place: note.Place, First: note.Time})
		}
		e := &all[index[note.Place]]
		if e.Last, e.at, e.epoch = note.Time, at, note.Epoch; note.Scope == erase.Scope(hasher, note.Place, memory.Namespace{}, "") {
			e.Whole = note.Time
		}
	}
	return all, nil
}

// escorts are those of a shipment.
type escorts struct {
	byNote map[int]Escort
	backup memory.Time // of all
	bytes  int
	left   bool // they were not sent
}

// Escort has an owner's last erase take along the records that were written since a time, and named as they are by the escort's time.
// It reports whether all have fitted.
func (s *Shipment) Escort(e Erasing, escort Escort, o *barrier.Owner, since memory.Time) (whole bool) {
	whole = o.WrittenSince(max(since, e.Whole), escortRows, func(live barrier.Live) bool {
		limit := escortBytes
		if live.UpdatedAt() < e.First {
			limit = earlierEscortBytes
		}
		if s.escorts.bytes+len(escort.Items) >= limit {
			return false
		}
		// A row of a later epoch would outlive the next erase of a restored cluster.
		if live.Epoch() <= e.epoch && max(live.UpdatedAt(), live.MovedAt()) <= escort.Time {
			items := appendRecord(escort.Items, e.Place, live.Carry())
			if s.Light && s.escorts.bytes+len(items) > lightEscortBytes {
				return false
			}
			escort.Items = items
		}
		return true
	})
	if len(escort.Items) > 0 {
		put(&s.escorts.byNote, e.at, escort)
		s.escorts.backup, s.escorts.bytes = escort.Backup, s.escorts.bytes+len(escort.Items)
	}
	return whole
}

// IsHeavy reports whether its escorts may take long to arrive.
func (s *Shipment) IsHeavy() bool { return s.escorts.bytes > lightEscortBytes }

// LeftEscorts reports whether Send has had to put the notes there without them.
func (s *Shipment) LeftEscorts() bool { return s.escorts.left }

// putWithEscorts lets no large escort take the room that a full target keeps for erases.
func (s *Shipment) putWithEscorts(b Bucket, name string, bare []json.RawMessage) error {
	if len(s.escorts.byNote) == 0 {
		return putOnReserve(b, name, bare)
	}
	key, err := s.escortKey(b)
	if err != nil {
		return err
	}
	if key != nil {
		notes := s.escorts.sealInto(slices.Clone(bare), key)
		if !s.IsHeavy() {
			return putOnReserve(b, name, notes)
		}
		if err = putJSON(b, name, notes); err != nil && !errors.Is(err, ErrSilent) {
			err = putJSON(b, name, notes)
		}
		if err == nil || errors.Is(err, ErrSilent) {
			return err
		}
	}
	s.escorts.left = true
	return putOnReserve(b, name, bare)
}

// escortKey returns nil if the escorts must stay behind.
func (s *Shipment) escortKey(b Bucket) (key escortKey, err error) {
	name := escortKeyName(s.escorts.backup, s.Stream.ID)
	calls := []func() error{func() (err error) {
		key, err = readEscortKey(b, name)
		return err
	}}
	if s.IsHeavy() {
		calls = append(calls, func() error { return CheckRoom(b) })
	}
	switch err := together(b, calls...); {
	case errors.Is(err, errReserveSpent), err != nil && !errors.Is(err, ErrSilent) && isUnreadable(b, name):
		return nil, nil
	case err != nil || key != nil:
		return key, err
	}
	if err := CheckIdentity(b, s.Identity); err != nil {
		return nil, err
	}
	return makeEscortKey(b, s.Stream.ID, s.escorts.backup, s.Random)
}

// isUnreadable tells an object that fails alone from an outage, by reads of another before and after it.
func isUnreadable(b Bucket, name string) bool {
	if _, err := readReserve(b); err != nil {
		return false
	}
	if _, err := b.Get(name); err == nil {
		return false
	}
	_, err := readReserve(b)
	return err == nil
}

func (all *escorts) sealInto(notes []json.RawMessage, key escortKey) []json.RawMessage {
	for at, e := range all.byNote {
		e.Sealed, e.Items = key.seal(e.Items), nil
		notes[at] = withField(notes[at], "escort", e)
	}
	return notes
}
