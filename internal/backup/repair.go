package backup

import (
	"errors"
	"fmt"
	"slices"

	"github.com/lanternway/lethe/internal/wire"
)

// A repair gives a shard's journal to one surviving replica, while the stream stays the cluster's.
//
// The survivor leaves a flag, and only then reads the journal. The lost replicas confirm a note only after one of them has
// found it, and then or in the same listing no flag. So the survivor finds every note that was confirmed.
//
// A shipment that was under way may still land, at any time. It holds at most maxShipment notes, and begins
// within what the survivor has read. So the survivor declares that many numbers void, and goes on behind them.
const (
	repairedFormat = "end/repaired-%d" // by the count of repairs
	voidFormat     = "end/void-%020d"  // by the first void note
)

var errRepaired = errors.New("a repair has given this shard to another replica")

// These bound what a survivor takes on, since one entry holds it all.
const (
	maxMissedBytes       = 8 << 20
	maxMissedEscortBytes = 15 << 20
)

// Missed is what the target has of a journal, beyond a replica's last note.
type Missed struct {
	Notes []Note `json:"notes,omitempty"`
	End   uint64 `json:"end"`  // the last number that the target has
	Void  uint64 `json:"void"` // the last number that the journal must skip
}

// voids are the first numbers of the stretches that repairs have declared void, in order.
type voids []run

func listVoids(b Bucket, stream uint64, shard wire.GroupID) (voids, error) {
	return list(b, journalPrefix(stream, shard), voidFormat, func(r *run) []any { return []any{&r.first} })
}

func (v voids) has(note uint64) bool {
	return slices.ContainsFunc(v, func(r run) bool { return r.first <= note && note < r.first+maxShipment })
}

// repairsIn returns the highest count that a journal's flags have.
func repairsIn(names []string, prefix string) (repairs uint64) {
	for _, flag := range parseRuns(names, prefix+repairedFormat, markNumbers) {
		repairs = max(repairs, flag.last)
	}
	return repairs
}

// Missed only reads. It fails unless the target shows that nothing else was confirmed.
func (w *Watch) Missed(b Bucket) (*Missed, error) {
	l, err := readLineage(b)
	if err == nil {
		err = l.owned(w.Stream.ID)
	}
	if err != nil {
		return nil, err
	}
	end, err := w.tail(b)
	switch {
	case err != nil:
		return nil, err
	case end.behind || end.mark < w.Shipped:
		return nil, fmt.Errorf("%w: the target lacks notes that the shard has sent there", ErrGap)
	}

	missed := &Missed{End: end.mark}
	if end.mark > 0 { // a journal without a mark has confirmed nothing
		if err := w.readMissed(b, end.mark, missed); err != nil {
			return nil, err
		}
	}
	missed.Void = max(missed.End, w.Last.Note) + maxShipment
	earlier, err := listVoids(b, w.Stream.ID, w.Last.Shard)
	for _, void := range earlier {
		missed.Void = max(missed.Void, void.first+maxShipment-1)
	}
	return missed, err
}

func (w *Watch) readMissed(b Bucket, mark uint64, missed *Missed) error {
	j, err := openJournals(b, w.Stream.ID, 0)
	if err != nil {
		return err
	}
	bytes, escortBytes, shard := 0, 0, w.Last.Shard
	// A run beyond the mark may be confirmed yet, and a restore may take it in any case.
	err = j.notesBeyond(Position{shard, min(w.Last.Note, mark)}, w.Last.Note, func(note Note) {
		bare := note
		if bare.Escort = nil; note.Escort != nil {
			escortBytes += len(wire.JSON(note.Escort)) * 3 / 4
		}
		if bytes += len(wire.JSON(bare)); bytes <= maxMissedBytes && escortBytes <= maxMissedEscortBytes {
			missed.Notes = append(missed.Notes, note)
		}
	})
	if err == nil && bytes > maxMissedBytes {
		err = fmt.Errorf("the replica lacks %d MB of evidence, and can catch up on %d", bytes>>20, maxMissedBytes>>20)
	}
	if err == nil && escortBytes > maxMissedEscortBytes {
		err = fmt.Errorf("the replica lacks %d MB of records that were written beside erases, and can catch up on %d", escortBytes>>20, maxMissedEscortBytes>>20)
	}
	if missed.End = j.reached[shard]; err != nil {
		return err
	}
	return w.openEscorts(b, missed.Notes)
}

// openEscorts drops those that an earlier repair may have lost.
func (w *Watch) openEscorts(b Bucket, notes []Note) error {
	keys := escortKeys{}
	var forks []wire.Fork
	for i := range slices.Backward(notes) {
		note := &notes[i]
		lost := func(f wire.Fork) bool { return note.Escort.wasLost(note.Place, f) }
		switch {
		case note.Fork != nil:
			forks = append(forks, *note.Fork)
		case note.Escort == nil:
		case slices.ContainsFunc(forks, lost):
			note.Escort = nil
		default:
			if err := keys.open(b, w.Stream.ID, note.Escort); err != nil {
				return err
			}
		}
	}
	return nil
}

// Reclaim is Missed for the survivor of the nth repair. From then on no earlier replica confirms a note.
func (w *Watch) Reclaim(b Bucket, n uint64) (*Missed, error) {
	prefix := journalPrefix(w.Stream.ID, w.Last.Shard)
	if err := putJSON(b, prefix+fmt.Sprintf(repairedFormat, n), true); err != nil {
		return nil, err
	}
	missed, err := w.Missed(b)
	if err == nil && missed.End > 0 {
		err = w.mark(b, Position{w.Last.Shard, missed.End})
	}
	if err == nil {
		err = putJSON(b, prefix+fmt.Sprintf(voidFormat, missed.Void-maxShipment+1), true)
	}
	return missed, err
}
