package erase

import (
	"iter"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/memory"
)

// Imported is the evidence that a line from elsewhere was saved under a name. A
// deadline or a policy leaves no evidence, so this keeps the line from being
// saved again once its record has gone.
type Imported struct {
	Record                memory.Hash // as in the line
	Revision              uint64
	UpdatedAt, ExportedAt memory.Time
	SavedAs               uint64 // the revision that it got here, or zero once it has been edited

	// For the Trail of its record, as long as that has the time which it got here.
	First memory.Hash
	Dated memory.Time
}

// Code is the binary form.
func (i *Imported) Code(c *codec.Coder) {
	codec.Fixed(c, i.Record[:])
	codec.Uint(c, &i.Revision)
	codec.Int(c, &i.UpdatedAt)
	codec.Int(c, &i.ExportedAt)
	codec.Uint(c, &i.SavedAs)
	codec.Fixed(c, i.First[:])
	codec.Int(c, &i.Dated)
}

// AllImported yields the evidence of an owner's imports, from a scope on. What cannot
// be read is left out.
func AllImported(r kv.Reader, place, from memory.Hash) iter.Seq2[memory.Hash, Imported] {
	return func(yield func(memory.Hash, Imported) bool) {
		span := layout.ImportedFrom(place, from)
		for key, stored := range r.Scan(span) {
			var i Imported
			if codec.Decode(stored, &i) == nil && !yield(layout.ScopeIn(key), i) {
				return
			}
		}
	}
}

// Imports are the first and last times at which an owner got a line from elsewhere,
// and the clusters that those had been through.
type Imports struct {
	First, Last memory.Time
	From        []memory.Hash
}

// Code is the binary form.
func (i *Imports) Code(c *codec.Coder) {
	codec.Word(c, &i.First)
	codec.Word(c, &i.Last)
	memory.CodeClusters(c, &i.From)
}
