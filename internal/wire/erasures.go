package wire

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math"
	"time"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/memory"
)

// ErasuresKept is how long the ledger keeps an erase, at least.
const ErasuresKept = 30 * 24 * time.Hour

// An ErasureID names an erase as its receipt does. The feed is in the order of these.
// Without an Epoch it stands before all erases of its Time.
type ErasureID struct {
	Time  memory.Time `json:"time"` // the logged one
	Place memory.Hash `json:"place"`
	Epoch uint64      `json:"epoch"`
}

// EndOf returns the id that stands after all erases of a time.
func EndOf(t memory.Time) ErasureID {
	return ErasureID{t, memory.Hash(bytes.Repeat([]byte{0xff}, len(memory.Hash{}))), math.MaxUint64}
}

// Compare gives the order of the feed.
func (id ErasureID) Compare(other ErasureID) int {
	return cmp.Or(cmp.Compare(id.Time, other.Time), id.Place.Compare(other.Place), cmp.Compare(id.Epoch, other.Epoch))
}

// Code is the binary form.
func (id *ErasureID) Code(c *codec.Coder) {
	codec.Word(c, &id.Time)
	codec.Fixed(c, id.Place[:])
	codec.Uint(c, &id.Epoch)
	c.Require(0 <= id.Time && id.Time <= memory.LastTime)
}

// An EraseScope says how much of an owner an erase was aimed at.
type EraseScope string

// The scopes.
const (
	OwnerScope     EraseScope = "owner"
	NamespaceScope EraseScope = "namespace"
	KeyScope       EraseScope = "key"
	NoScope        EraseScope = "none" // a re-key had left the owner's name to nobody
)

// EraseScope returns that of an erase.
func (k OpKind) EraseScope() EraseScope {
	return [...]EraseScope{KeyScope, NamespaceScope, OwnerScope}[k-EraseKey]
}

// ErasureFacts are what the ledger knows of an erase, beside its id.
type ErasureFacts struct {
	Scope     EraseScope `json:"scope"`
	Reference string     `json:"reference,omitzero"`
	Key       KeyID      `json:"key,omitzero"` // empty if its caller needed none
}

// Code is the binary form.
func (f *ErasureFacts) Code(c *codec.Coder) {
	codec.String(c, &f.Scope)
	codec.String(c, &f.Reference)
	codec.String(c, &f.Key)
}

// An Erasure is an entry of the ledger.
type Erasure struct {
	ID ErasureID
	ErasureFacts
}

// Code is the binary form.
func (e *Erasure) Code(c *codec.Coder) {
	e.ID.Code(c)
	e.ErasureFacts.Code(c)
}

// Erasures are the Report of a GetPurge that Lists.
type Erasures struct {
	Range   Range // the shard's
	Entries []Erasure
	// Through is how far they are complete: the shard has no other up to there, and never will.
	Through ErasureID
	More    bool // the limit has cut them short

	Dropped ErasureID   // the last entry that has passed its retention
	Gap     memory.Time // the shard's latest restore or repair, before which it may lack entries
}

// Code is the binary form.
func (e *Erasures) Code(c *codec.Coder) {
	codec.Uint(c, &e.Range.First)
	codec.Uint(c, &e.Range.Last)
	codec.Each(c, &e.Entries, (*Erasure).Code)
	e.Through.Code(c)
	codec.Bool(c, &e.More)
	e.Dropped.Code(c)
	codec.Word(c, &e.Gap)
}

// FirstPlace is the lowest in the range.
func (r Range) FirstPlace() (place memory.Hash) {
	binary.BigEndian.PutUint32(place[:], r.First)
	return place
}
