package erase

import (
	"encoding/binary"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/memory"
)

// A Cascade is an erase of a key or a namespace, as it reaches the rows that were
// derived from what it covers. It lasts until those are deleted.
type Cascade struct {
	Epoch uint64        // that the erase made
	Scope memory.Source // a key's origin or, without a key, the namespace
	At    Moment
	// Its rows from Unswept down may still be on disk. Those up to Above had gone
	// with an owner erase before.
	Unswept, Above uint64
}

// Code is the binary form.
func (s *Cascade) Code(c *codec.Coder) {
	codec.Uint(c, &s.Epoch)
	s.Scope.Code(c)
	s.At.Code(c)
	codec.Uint(c, &s.Unswept)
	codec.Uint(c, &s.Above)
}

// An EndedLifetime is a shared one that has begun anew before a Cascade has counted its rows.
type EndedLifetime struct {
	Scope  memory.Hash
	Stored []byte
}

// CoverDerived hides every row so far that has an ancestor in the scope. The erase
// must have been recorded.
func (s *State) CoverDerived(scope memory.Source, at Moment) {
	s.Cascades = append(s.Cascades, Cascade{s.Epoch, scope, at, s.Revision, s.ErasedRevision})
}

// DerivedCount returns how many derived records have been deleted for the erase that made an epoch.
func DerivedCount(r kv.Reader, place memory.Hash, epoch uint64) uint64 {
	derivedCount, _ := binary.Uvarint(r.Get(layout.CascadeCount(place, epoch)))
	return derivedCount
}

// CountDerived counts one more.
func CountDerived(b kv.Batch, place memory.Hash, epoch uint64) {
	b.Set(layout.CascadeCount(place, epoch), binary.AppendUvarint(nil, DerivedCount(b, place, epoch)+1))
}
