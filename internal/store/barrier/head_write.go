package barrier

import (
	"bytes"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/store/erase"
)

// maxUnasked is how many rows commits may add to a namespace before its oldest are let
// go. It is more than a short list asks for.
const maxUnasked = 256

// ChangesHead picks, among an owner's keys, those that its Head must Follow.
func ChangesHead(key []byte) bool {
	_, isName := layout.NameOf(key)
	return isName || layout.IsEraseState(key) || layout.RowPart.Has(key) || layout.ValuePart.Has(key) || layout.EmbeddingPart.Has(key)
}

// Follow applies one write of a commit. A nil value is a delete. It copies what it keeps.
func (h *Head) Follow(key, value []byte) {
	switch name, isName := layout.NameOf(key); {
	case h.spoilt:
	case isName:
		if _, absent := h.absent[name]; absent {
			delete(h.absent, name)
			h.bytes -= absentBytes
		}
	case layout.IsEraseState(key):
		h.followState(value)
	case layout.RowPart.Has(key):
		h.followRow(layout.RevisionIn(key), value)
	case layout.ValuePart.Has(key) && len(value) <= maxApartBytes:
		h.setApart(apartKey{layout.ValuePart, layout.RevisionIn(key)}, bytes.Clone(value))
	case layout.ValuePart.Has(key):
		h.setApart(apartKey{layout.ValuePart, layout.RevisionIn(key)}, nil)
	case layout.EmbeddingPart.Has(key): // few short reads want one
		h.setApart(apartKey{layout.EmbeddingPart, layout.RevisionIn(key)}, nil)
	}
}

func (h *Head) followState(stored []byte) {
	state, err := erase.Decode(h.place, bytes.Clone(stored))
	// After an owner erase all that it holds is dead, and a new Head is whole at once.
	h.spoilt = err != nil || state.ErasedRevision != h.state.ErasedRevision
	if state.Epoch != h.state.Epoch {
		for ns, r := range h.runs {
			if len(r.rows) == 0 {
				h.dropRun(ns) // its name may be what was erased
			}
		}
	}
	h.state = state
}

func (h *Head) followRow(revision uint64, stored []byte) {
	at, wasHeld := h.find(revision)
	if wasHeld {
		h.remove(at, false)
	}
	if stored != nil {
		row, c := Row{revision: revision}, codec.Decoder(stored)
		if row.code(&c); c.Finish() != nil {
			h.spoilt = true
			return
		}
		if r := h.link(h.keep(&row), row.name, 0); !wasHeld && len(r.rows) > r.fetched+maxUnasked {
			h.letGo(r.rows[min(h.upTo(r, r.floor), len(r.rows)-1)])
		}
	}
	if h.garbage > h.bytes/3 && h.garbage > h.room/256 && !h.spoilt {
		h.compact()
	}
}

func (h *Head) letGo(at uint32) {
	h.setApart(apartKey{layout.ValuePart, h.held[at].revision}, nil)
	h.remove(at, true)
}

// compact copies the rows that are left into new pages.
func (h *Head) compact() {
	old := *h
	*h = Head{
		place: old.place, state: old.state, room: old.room, root: run{floor: Newest}, bytes: headBytes,
		held: make([]heldRow, 0, len(old.root.rows)*5/4), names: make(map[uint64]uint32, len(old.root.rows)),
	}
	h.Absorb(&old)
	h.root.fetched = min(old.root.fetched, len(h.root.rows))
	for ns, r := range old.runs {
		kept := h.runOf(ns)
		kept.floor, kept.fetched = r.floor, min(r.fetched, len(r.rows))
	}
}

// Absorb adds all that another Head of the same owner and moment knows.
func (h *Head) Absorb(other *Head) {
	if h.spoilt = h.spoilt || other.spoilt; h.spoilt {
		return
	}
	var row Row
	for _, at := range other.root.rows {
		other.open(at, &row)
		h.learn(&row)
	}
	h.root.floor = min(h.root.floor, other.root.floor)
	for ns, r := range other.runs {
		// Not lower, whose outcome would depend on the order of the map.
		if own := h.runs[ns]; r.floor < h.root.floor && (own == nil || r.floor < own.floor) {
			h.runOf(ns).floor = r.floor
		}
	}
	for name := range other.absent {
		h.noteAbsent(name)
	}
	for key, value := range other.aparts {
		h.setApart(key, value)
	}
}
