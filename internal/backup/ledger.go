package backup

import (
	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/erasures"
	"github.com/lanternway/lethe/internal/wire"
)

// A shard's ledger is by time, and may tell of owners that a split has taken since. So a part
// files all of it under the first place of its range, and one shard of a restore takes it whole.

// A ledgerCursor is how far a Writer has copied the ledger.
type ledgerCursor struct {
	after wire.ErasureID
	done  bool
	err   error
}

func (w *Writer) fillLedger() (done bool) {
	at := &w.ledger
	for !at.done && len(w.chunk) < chunkBytes {
		entries, more, err := erasures.Read(w.reader, w.Part.Shard, at.after, wire.EndOf(memory.LastTime), wire.MaxLimit)
		at.done, at.err = !more, err
		for _, e := range entries {
			at.after, w.last = e.ID, w.Part.Range.FirstPlace()
			w.chunk = codec.Append(w.chunk, &item{kind: erasureItem, place: w.last, erasure: e})
		}
	}
	return at.done
}

// addErasure enters an erase that came after the backup.
func (l *Loader) addErasure(note *Note) {
	if note.Ledger != nil {
		id := wire.ErasureID{Time: note.Time, Place: note.Place, Epoch: note.Epoch}
		l.add(item{kind: erasureItem, place: note.Place, erasure: wire.Erasure{ID: id, ErasureFacts: *note.Ledger}})
	}
}
