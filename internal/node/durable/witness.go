package durable

import (
	"bytes"
	"cmp"
	"encoding/binary"

	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/kv/layout"
)

// A Witness keeps a count that outlives the process but not the machine, and
// that no copy of the data directory includes.
//
// Every sync raises the count, first on the disk and then here, before anything
// that depends on the sync is sent. If the two agree at a start, only the process
// died: the disk has all that was ever acknowledged, and no peer need vouch for it.
type Witness interface {
	Load() (count uint64, ok bool)
	Store(count uint64)
}

// Arrivals are the counts with which stores have come to another directory, and gone on there.
type Arrivals interface {
	Has(count uint64) bool
	Add(count uint64) error
}

// Clues are what a machine knows of a store's past, besides its witness.
type Clues struct {
	// VoidedCount returns what the witness held, if this start has voided it. It may be nil.
	VoidedCount func() *uint64
	// CountElsewhere is what the witness of another directory holds, if the node has last run from that one.
	CountElsewhere *uint64
	// Arrivals may be nil.
	Arrivals Arrivals
	// Left says that a copy of the store has gone on in its place.
	Left bool
}

// A Finding is what a start makes of the disk. Without a witness it is neither current nor behind.
type Finding struct {
	DiskCurrent, DiskBehind bool

	witnessed   uint64
	arrivals    Arrivals
	arrivedWith *uint64 // the disk's count, if it is not that of this directory's witness
}

// Examine holds a store against its witness.
func Examine(r kv.Reader, witness Witness, clues Clues) Finding {
	witnessed, ok := witness.Load()
	voided := clues.VoidedCount != nil && clues.VoidedCount() != nil
	if voided {
		witnessed, ok = *clues.VoidedCount(), true
	}
	f := Finding{witnessed: witnessed, arrivals: clues.Arrivals}
	var fitting, movedHere, leftBehind bool
	if count, stored := storedSyncCount(r); stored {
		fitting = ok && fits(r, count, witnessed)
		movedHere = clues.CountElsewhere != nil && fits(r, count, *clues.CountElsewhere)
		leftBehind = voided && clues.Arrivals != nil && clues.Arrivals.Has(count)
		if !fitting {
			f.arrivedWith = &count
		}
	}
	f.DiskCurrent = fitting && !voided && !clues.Left
	f.DiskBehind = ok && !fitting && !movedHere || leftBehind || clues.Left
	return f
}

// Start begins a new run of counts. Every replica must have noted by then whether it has to rejoin.
func (s *Syncer) Start() error {
	if s.DiskCurrent {
		if err := s.disk.Save(layout.NodeStartCount.Key(), countBytes(s.witnessed)); err != nil {
			return err
		}
	}
	if err := cmp.Or(s.saveCount(), s.disk.Sync()); err != nil {
		return err
	}
	s.witness.Store(s.count)
	if s.arrivedWith != nil && s.arrivals != nil {
		return s.arrivals.Add(*s.arrivedWith) // only now has this disk another count
	}
	return nil
}

func storedSyncCount(r kv.Reader) (count uint64, ok bool) {
	if stored := r.Get(layout.NodeSyncCount.Key()); len(stored) == 8 {
		return binary.BigEndian.Uint64(stored), true
	}
	return 0, false
}

// fits reports whether a store with this count is the one that a witness has last seen. One sync may have
// been under way. Or the last start found it current, and was killed before it had told the witness.
func fits(r kv.Reader, count, witnessed uint64) bool {
	return count-witnessed <= 1 || bytes.Equal(r.Get(layout.NodeStartCount.Key()), countBytes(witnessed))
}

func countBytes(count uint64) []byte { return binary.BigEndian.AppendUint64(nil, count) }
