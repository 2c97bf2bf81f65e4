package backup

import (
	"bytes"
	"encoding/json"
	"slices"
	"sync"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/erase"
	"github.com/lanternway/lethe/internal/wire"
)

// An erase may be the second half of a move, so a restore must not have it without its owner's earlier writes.
// Nor may it have a write without an earlier erase. So one whose escorts do not see to that goes in three steps:
//
//  1. its notes, which let the changes up to them follow;
//  2. the increments of the owners that it erases from;
//  3. its mark, without which nothing is confirmed.
//
// A restore takes notes that have no mark only as far as it has the writes before them. But a target may
// also lose a mark. So a run that waits for nothing more says that it is final, and then counts without one.

// finality is a field of a run's last note, which older binaries pass over. It is no part of the Note, so no log gets it.
type finality struct {
	Final bool `json:"final"`
}

// earlySuffix keeps a former leader's run, which may come late, from replacing a final one. Every binary lists such a name as a run.
const earlySuffix = "-early"

// lightSuffix keeps a run from replacing the heavy one that it has overtaken. That sorts first, so a reader takes it if it has arrived.
const lightSuffix = "-light"

func (s *Shipment) putRun(b Bucket, final bool) error {
	name, notes := s.runName(s.Shipped+1, s.Last.Note), s.Notes
	if s.Light {
		name += lightSuffix
	}
	if last := len(notes) - 1; !final {
		name += earlySuffix
	} else if last >= 0 {
		notes = append(notes[:last:last], withField(notes[last], "final", true))
	}
	return s.putWithEscorts(b, name, notes)
}

// withField takes a note that the shard has encoded.
func withField(note json.RawMessage, name string, value any) json.RawMessage {
	fields := map[string]json.RawMessage{name: wire.JSON(value)}
	_ = json.Unmarshal(note, &fields) // Send has decoded it before
	return wire.JSON(fields)
}

// lastFinal returns the end of the last final run beyond a mark, or else that mark.
func lastFinal(b Bucket, runs []run, mark uint64) (uint64, error) {
	for _, r := range slices.Backward(runs) {
		if r.last <= mark {
			continue
		}
		switch notes, err := getOne[[]finality](b, r.name); {
		case err != nil && !unusable(err): // whoever needs its notes reports the damage
			return 0, err
		case len(notes) > 0 && notes[len(notes)-1].Final:
			mark = r.last
		}
	}
	return mark, nil
}

// An Erased is an owner that a shipment erases from.
type Erased struct {
	place memory.Hash
	since memory.Time // it has erased all that was written earlier
}

// Erased returns one for each of the shipment's erases.
func (s *Shipment) Erased(hasher memory.Hasher) (all []Erased, _ error) {
	for _, raw := range s.Notes {
		var note Note
		if err := json.Unmarshal(raw, &note); err != nil {
			return nil, err
		}
		switch {
		case note.Epoch == 0:
		case note.Scope == erase.Scope(hasher, note.Place, memory.Namespace{}, ""):
			all = append(all, Erased{note.Place, note.Time})
		default:
			all = append(all, Erased{place: note.Place})
		}
	}
	return all, nil
}

// MaySpare reports whether a Recorder's changes, which end at a time, may have one of that owner which outlasts the erase.
func (e Erased) MaySpare(changes []byte, end memory.Time) bool {
	return end >= e.since && bytes.Contains(changes, e.place[:])
}

// arrivals say how far the target has the writes of each range.
type arrivals struct {
	reaches    []wire.Reach
	watermarks func() ([]Watermark, error)
}

func newArrivals(b Bucket, stream uint64) *arrivals {
	return &arrivals{watermarks: sync.OnceValues(func() ([]Watermark, error) { return readWatermarks(b, stream) })}
}

// add takes where the increments of some ranges end.
func (a *arrivals) add(reaches ...wire.Reach) { a.reaches = append(a.reaches, reaches...) }

// lag reports whether a note may have overtaken a write of its owner. A range without a watermark sends no writes ahead.
func (a *arrivals) lag(note *Note) (bool, error) {
	reached := func(r wire.Reach) bool { return r.Range.Contains(note.Place) && r.Until >= note.Time }
	if !note.IsAboutAnOwner() || slices.ContainsFunc(a.reaches, reached) {
		return false, nil
	}
	marks, err := a.watermarks()
	covers := func(m Watermark) bool { return m.Range.Contains(note.Place) }
	// A watermark may be a former leader's, whose clock was ahead.
	proves := func(m Watermark) bool { return covers(m) && m.Until > note.Time.Add(wire.ClockSlack) }
	return slices.ContainsFunc(marks, covers) && !slices.ContainsFunc(marks, proves), err
}

type numberedNote struct {
	Note
	number uint64
}

// count returns how many of a journal's unmarked notes a restore takes: all up to the last that has overtaken no write.
// New rules go with the note before them. A split cannot, since the half that it keeps may have sent later writes.
func (a *arrivals) count(unmarked []numberedNote) (int, error) {
	taken := len(unmarked)
	for i, note := range slices.Backward(unmarked) {
		if note.Era != nil && note.Era.Child == 0 {
			continue
		}
		if lags, err := a.lag(&note.Note); !lags || err != nil {
			return taken, err
		}
		taken = i
	}
	return taken, nil
}
