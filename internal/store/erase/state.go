// Package erase keeps an owner's epoch, the erases whose rows are still on
// disk, and the evidence that every erase leaves.
//
// An erase writes one small record whatever the number of rows. Package barrier
// hides the rows from then on, and deletes them later.
package erase

import (
	"fmt"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/memory"
)

// State is an owner's counters and unfinished erases. It is never deleted, so
// that no epoch or revision repeats.
type State struct {
	Epoch    uint64 // the number of erases so far
	Revision uint64 // the last one given out

	// The latest owner erase covers the rows written below MinEpoch, which are
	// those up to ErasedRevision. Those up to Unswept may still be on disk.
	MinEpoch       uint64
	ErasedRevision uint64
	Unswept        uint64

	Pending  []Pending // oldest first
	Cascades []Cascade // likewise

	// Migration is the last migration that was open during an erase, and
	// MigrationEpoch the epoch at which the owner entered it.
	Migration      uint64
	MigrationEpoch uint64

	// Packed says that the rows above Unpacked are in the layout of store version 3.
	Packed   bool
	Unpacked uint64
	// Underived says that the owner began in that layout and has never had a derived row.
	Underived bool

	// From store version 5 on, and only if Packed.
	Moved     Moved
	Shortened uint64 // the last revision whose write brought a deadline forward

	Ended []EndedLifetime // from store version 6 on, oldest first; stored only beside Cascades

	Closed bool // nothing is saved for the owner; from store version 7 on, and only if Packed

	// OpenNames are the renames whose names for the owner are known not to be closed; from store version 8 on, and only if Packed.
	OpenNames []int
}

// Moved counts the rows that a migration has moved, less those that have since been deleted or restored.
type Moved struct {
	By   int // as a Moment counts its Renames; zero for none
	Rows uint64
}

// Drop takes a row off the count.
func (m *Moved) Drop() { m.Rows = max(m.Rows, 1) - 1 }

// Keyed is the revision up to which rows are in the layout of store version 2.
func (s *State) Keyed() uint64 {
	if s.Packed {
		return s.Unpacked
	}
	return s.Revision
}

// BeginPacking has all later rows packed.
func (s *State) BeginPacking() { s.Packed, s.Unpacked = true, s.Keyed() }

// A Moment is a logged time and the name mapping that was in force at it.
type Moment struct {
	Time    memory.Time `json:"time"`
	Renames int         `json:"renames"` // how many migrations had been active
	Open    bool        `json:"open"`    // whether the last of them still was
	// An Exact erase covers what a read of its namespace showed in a rekey.Era. Store
	// version 2's covered whatever had had a name there.
	Exact bool `json:"exact,omitzero"`
	Era   int  `json:"era,omitzero"`
}

// A Pending is a namespace erase whose rows are not all deleted yet.
type Pending struct {
	Namespace memory.Namespace
	At        Moment
	Unswept   uint64 // its rows up to this revision may still be on disk
}

// Load reads an owner's state, which is zero if the owner is unknown.
func Load(r kv.Reader, place memory.Hash) (State, error) {
	return Decode(place, r.Get(layout.EraseState(place)))
}

// Decode is Load for a caller that has the stored value. The State points into it.
func Decode(place memory.Hash, stored []byte) (s State, err error) {
	if stored == nil {
		return s, nil
	}
	c := codec.Decoder(stored)
	if s.Code(&c); c.Finish() != nil {
		return State{}, fmt.Errorf("the erase state of place %s: %w", place, c.Finish())
	}
	return s, nil
}

// Unfinished reports whether erased rows may still be on disk.
func (s *State) Unfinished() bool { return s.Unswept > 0 || len(s.Pending)+len(s.Cascades) > 0 }

// CoverOwner hides every row written so far. The erase must have been recorded.
func (s *State) CoverOwner() {
	if s.Revision > s.ErasedRevision {
		s.Unswept = s.Revision
	}
	s.MinEpoch, s.ErasedRevision = s.Epoch, s.Revision
	if len(s.Cascades) == 0 { // or they would count rows that had gone before them
		s.Pending = nil
	}
}

// CoverNamespace hides every row that has a name in the namespace at this moment.
func (s *State) CoverNamespace(ns memory.Namespace, at Moment) {
	if s.Revision > s.ErasedRevision {
		s.Pending = append(s.Pending, Pending{ns, at, s.Revision})
	}
}

// Code is the binary form.
func (s *State) Code(c *codec.Coder) {
	codec.Uint(c, &s.Epoch)
	codec.Uint(c, &s.Revision)
	codec.Uint(c, &s.MinEpoch)
	codec.Uint(c, &s.ErasedRevision)
	codec.Uint(c, &s.Unswept)
	codec.Uint(c, &s.Migration)
	codec.Uint(c, &s.MigrationEpoch)
	for pending := range codec.All(c, &s.Pending) {
		pending.Code(c)
	}
	if codec.Tail(c, len(s.Cascades) > 0 || s.Packed) {
		for cascade := range codec.All(c, &s.Cascades) {
			cascade.Code(c)
		}
	}
	if s.Packed = codec.Tail(c, s.Packed); s.Packed {
		codec.Uint(c, &s.Unpacked)
	}
	moved, shortened, ended := s.Moved.By != 0, s.Shortened != 0, len(s.Ended) > 0 && len(s.Cascades) > 0
	renamed := len(s.OpenNames) > 0
	if codec.Tail(c, s.Underived || moved || shortened || ended || s.Closed || renamed) {
		codec.Bools(c, &s.Underived, &moved, &shortened, &ended, &s.Closed, &renamed)
		c.Require(s.Underived || moved || shortened || ended || s.Closed || renamed)
	}
	if renamed {
		for rename := range codec.All(c, &s.OpenNames) {
			codec.Int(c, rename)
		}
		c.Require(len(s.OpenNames) > 0)
	}
	if moved {
		codec.Int(c, &s.Moved.By)
		codec.Uint(c, &s.Moved.Rows)
		c.Require(s.Moved.By != 0)
	}
	if shortened {
		codec.Uint(c, &s.Shortened)
		c.Require(s.Shortened != 0)
	}
	if ended {
		for lifetime := range codec.All(c, &s.Ended) {
			codec.Fixed(c, lifetime.Scope[:])
			codec.Bytes(c, &lifetime.Stored)
		}
		c.Require(len(s.Ended) > 0 && len(s.Cascades) > 0)
	}
}

// Code is the binary form.
func (p *Pending) Code(c *codec.Coder) {
	p.Namespace.Code(c)
	p.At.Code(c)
	codec.Uint(c, &p.Unswept)
}

// Code is the binary form.
func (m *Moment) Code(c *codec.Coder) {
	codec.Word(c, &m.Time)
	codec.Int(c, &m.Renames)
	if codec.Bools(c, &m.Open, &m.Exact); m.Exact {
		codec.Int(c, &m.Era)
	}
}
