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

	Sequel // from store version 4 on
}

// Scopes that are no name's. Their evidence speaks of all an owner's copies.
var (
	// UntracedCopies has the latest ExportedAt of a copy that may have been re-keyed.
	UntracedCopies = memory.Hash{15: 1}
	// LostCopies has as UpdatedAt the last erase that may have met a re-keyed copy whose import a restore has lost.
	// Its Revision counts the re-keys here that are known not to have given such a copy its name.
	LostCopies = memory.Hash{15: 2}
)

// IsAfter reports whether its line was written later than another's, or else renewed later.
func (i *Imported) IsAfter(other *Imported) bool {
	return i.UpdatedAt > other.UpdatedAt || i.UpdatedAt == other.UpdatedAt && i.RenewedAt > other.RenewedAt
}

// A Sequel tells a later line of the same content whether it may take up where this one ended.
type Sequel struct {
	Fate                 CopyFate
	WrittenAt, RenewedAt memory.Time // as in the line
	Policies             uint64      // their revision here
}

// A CopyFate is what the cluster has done with a line, erases and policies apart.
type CopyFate uint8

// The fates.
const (
	Untracked CopyFate = iota // it came below store floor 4
	TooLate                   // it had expired, and no line was saved before it
	LeftAlone
	Rewritten // a put, a touch or an edit has replaced its record
	Touched   // from store version 6 on, in place of that, for a touch in a thread: its Words tell the rest
)

// Code is the binary form.
func (s *Sequel) Code(c *codec.Coder) {
	codec.Uint(c, &s.Fate)
	codec.Int(c, &s.WrittenAt)
	codec.Int(c, &s.RenewedAt)
	codec.Uint(c, &s.Policies)
}

// Code is the binary form.
func (i *Imported) Code(c *codec.Coder) {
	if i.CodeWithoutSequel(c); codec.Tail(c, i.Sequel != Sequel{}) {
		i.Sequel.Code(c)
	}
}

// CodeWithoutSequel is the form of store version 3, which other fields may follow.
func (i *Imported) CodeWithoutSequel(c *codec.Coder) {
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
