package wire

import (
	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/memory"
)

// A PurgeAsk is a leader's question to a node that holds its shard, or once did.
type PurgeAsk struct {
	Range  Range
	Roster RosterVersion // the leader's, from store version 3 on
}

// Code is the binary form.
func (a *PurgeAsk) Code(c *codec.Coder) {
	codec.Uint(c, &a.Range.First)
	codec.Uint(c, &a.Range.Last)
	if codec.Tail(c, a.Roster > 0) {
		codec.Uint(c, &a.Roster)
	}
}

// A PurgeClaim says what a node's last purge has taken out of its files, of the
// range that it was asked about.
type PurgeClaim struct {
	Node      NodeID      `json:"node"`
	Through   memory.Time `json:"through,omitempty"`   // all that was dead by this logged time
	Trimmed   uint64      `json:"trimmed,omitempty"`   // and the log up to this index
	Absent    memory.Time `json:"absent,omitempty"`    // everything: at this time it had no replica there
	Destroyed bool        `json:"destroyed,omitempty"` // an operator's word, in place of the node's
}

// Code is the binary form of what a node can say for itself.
func (p *PurgeClaim) Code(c *codec.Coder) {
	codec.Word(c, &p.Through)
	codec.Uint(c, &p.Trimmed)
	codec.Word(c, &p.Absent)
}

// A RelayedPurge is a PurgeAsk, or the claim that answers it, on its way through a third node. It is of store version 5.
type RelayedPurge struct {
	Leader, Holder NodeID
	Ask            PurgeAsk
	Answered       bool
	Claim          PurgeClaim
}

// Code is the binary form.
func (r *RelayedPurge) Code(c *codec.Coder) {
	codec.Uint(c, &r.Leader)
	codec.Uint(c, &r.Holder)
	codec.Bool(c, &r.Answered)
	r.Claim.Code(c)
	r.Ask.Code(c) // it may have a tail
}

// A Purge is how far the bytes of one erase have left the disks.
type Purge struct {
	At       memory.Time // when the last replica confirmed, or zero
	Replicas []ReplicaPurge
	// BackupsUntil is by when the last backup that may hold them goes, or zero if none is left.
	BackupsUntil memory.Time
	// Derived is how many records went because it covered one of their ancestors.
	Derived   uint64
	Uncounted bool // Derived is not final
	// ScopeChecked says that the request named the erase, and the evidence agrees. A
	// node of store version 2 ignores that name, and none of its clients sends one.
	ScopeChecked bool
}

// A ReplicaPurge is one node's part in a Purge.
type ReplicaPurge struct {
	Node    NodeID
	At      memory.Time // zero until it has confirmed
	Former  bool
	Vouched bool
}

// Code is the binary form.
func (p *Purge) Code(c *codec.Coder) {
	codec.Word(c, &p.At)
	codec.Word(c, &p.BackupsUntil)
	codec.Each(c, &p.Replicas, func(r *ReplicaPurge, c *codec.Coder) {
		codec.Uint(c, &r.Node)
		codec.Word(c, &r.At)
		codec.Bool(c, &r.Former)
		codec.Bool(c, &r.Vouched)
	})
	if codec.Tail(c, p.Derived > 0 || p.Uncounted || p.ScopeChecked) {
		codec.Uint(c, &p.Derived)
		codec.Bools(c, &p.Uncounted, &p.ScopeChecked)
	}
}
