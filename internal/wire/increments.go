package wire

import (
	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/memory"
)

// A continuous target gets each shard's writes between its backups, as increments. That needs store floor 5.

// A Reach is how far a restore takes a range beyond its backup.
type Reach struct {
	Range Range       `json:"range"`
	Until memory.Time `json:"until"`           // a logged time
	Nodes []NodeID    `json:"nodes,omitempty"` // that have yet to bundle some of its increments
}

// An Extent is how far a restore goes beyond its backup.
type Extent struct {
	LastWrite memory.Time `json:"last_write,omitzero"` // it has none after this
	GapFrom   memory.Time `json:"gap_from,omitzero"`   // some shard's end here, at a gap
}

// A Coverage is a leader's word that the target has every write which its shard had acknowledged
// by some time, for a restore from the base or a later backup. It is never logged.
type Coverage struct {
	Shard GroupID     `json:"shard"`
	Range Range       `json:"range"`
	Step  uint64      `json:"step"` // of the BackupOrder
	Base  memory.Time `json:"base"`
	Until memory.Time `json:"until"`
}

// A Lack is the request of a leader that has no copy of its shard's writes up to a logged time, that another
// replica send them. Once the target has them all, the answer adds where its increments end.
type Lack struct {
	UpTo, Sent memory.Time
}

// Code is the binary form.
func (l *Lack) Code(c *codec.Coder) {
	codec.Word(c, &l.UpTo)
	codec.Word(c, &l.Sent)
}

// IsContinuous reports whether the target gets increments.
func (t Target) IsContinuous() bool { return t.Continuous != nil && *t.Continuous }
