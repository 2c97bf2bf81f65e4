package wire

import (
	"strings"

	"cmp"
	"time"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/memory"
)

// From store floor 7, a target also gets each shard's writes between its backups, as increments.

// The values of Target.LagSeconds.
const (
	DefaultLagSeconds = 2
	MaxLagSeconds     = 60
	NoIncrements      = -1
)

// Lag is how far the target is meant to be behind the writes, or zero if it gets no increments.
func (t Target) Lag() time.Duration {
	return time.Duration(max(cmp.Or(t.LagSeconds, DefaultLagSeconds), 0)) * time.Second
}

// ErrIncrementsNeedFloor refuses what a cluster would ignore.
var ErrIncrementsNeedFloor = memory.Errorf(memory.NeedsFloor,
	"a lag, and a restore until a time, need store floor %d; raise it with `lethe floor raise`, or restore into a new cluster of this binary", memory.Increments)

// NeedsIncrements reports whether the call says anything about them.
func (c *BackupCall) NeedsIncrements() bool { return c != nil && (c.LagSeconds != 0 || c.Until != 0) }

// An IncrementsOrder has shards send their writes to the target. The zero order has them send none.
type IncrementsOrder struct {
	// Backup is the last that has begun. Increments lie in its folder, and are deleted with it.
	Backup memory.Time   `json:"backup"`
	Lag    time.Duration `json:"lag"`
}

// A Reach is how far a restore takes a range: it has the writes up to a logged time.
type Reach struct {
	Range Range       `json:"range"`
	Until memory.Time `json:"until"`
	// Escorts is set in the note of a restore that has taken those too.
	Escorts bool `json:"escorts,omitzero"`
}

// A PlannedReach is a Reach that holds unless a shard finds one of its increments damaged.
type PlannedReach struct {
	Reach
	Nodes []NodeID `json:"nodes,omitempty"` // that have yet to bundle some of those
}

// A Fork is a repair that has lost a range's changes after a logged time. The target may have some of those, but no evidence
// speaks for them. So only a snapshot of the repaired shard takes a restore beyond that time.
//
// Lost nodes that are only cut off go on sending. So increments and snapshots tell by their count of repairs whose they are, and not by their time.
type Fork struct {
	Range     Range       `json:"range"`
	LostAfter memory.Time `json:"lost_after"`
	Repairs   uint64      `json:"repairs"` // with this one
}

// An Extent is how far a restore goes beyond its backup.
type Extent struct {
	// LastWrite is the time before which it has every confirmed write, of every owner. It may have later ones too.
	LastWrite memory.Time `json:"last_write,omitzero"`
	// Lacks says which writes it cannot have, and why.
	Lacks []string `json:"lacks,omitempty"`
}

// maxLacks bounds those that an Extent names.
const maxLacks = 20

// AddLack adds one, unless it is empty.
func (e *Extent) AddLack(lack string) {
	switch {
	case lack == "":
	case len(e.Lacks) < maxLacks:
		e.Lacks = append(e.Lacks, lack)
	case len(e.Lacks) == maxLacks:
		e.Lacks = append(e.Lacks, "the writes of further gaps")
	}
}

// A shard reports its lacks as one text, with a line for each.

// WithLack adds one to such a text, unless it is empty.
func WithLack(lines, lack string) string {
	var e Extent
	e.AddLacks(lines)
	e.AddLack(lack)
	return strings.Join(e.Lacks, "\n")
}

// AddLacks adds those of such a text.
func (e *Extent) AddLacks(lines string) {
	for lack := range strings.SplitSeq(lines, "\n") {
		e.AddLack(lack)
	}
}

// FallBack takes the lack of a shard that has found damage only as it loaded, unless that is empty. Then just the backup is sure to be whole.
func (e *Extent) FallBack(lack string, backup memory.Time) {
	if lack != "" {
		e.LastWrite = min(e.LastWrite, backup)
	}
}

// A Delivery says that the target has all of a shard's changes up to a logged time.
type Delivery struct {
	Shard GroupID     `json:"shard"`
	Last  uint32      `json:"last"` // the end of the range that this holds for, which a split lowers
	UpTo  memory.Time `json:"up_to"`
	// Asks wants an answer from a replica that knows of more.
	Asks bool `json:"-"`
}

// Deliveries are what one node tells another of the shards that they share.
type Deliveries []Delivery

// Code is the binary form.
func (all *Deliveries) Code(c *codec.Coder) {
	codec.Each(c, (*[]Delivery)(all), func(d *Delivery, c *codec.Coder) {
		codec.Uint(c, &d.Shard)
		codec.Uint(c, &d.Last)
		codec.Word(c, &d.UpTo)
		codec.Bool(c, &d.Asks)
	})
}

// A Dispatch asks a peer whether the target that it sees has a parcel or a patch, or answers that.
type Dispatch struct {
	Stream uint64
	Backup memory.Time
	Name   string      // among that backup's increments
	Since  memory.Time // a target that lacks it may lack the writes from then on
	Again  bool        // the peer has missed it before, and notes a second miss at its target
	Found  bool        // in the answer
}

// Code is the binary form.
func (d *Dispatch) Code(c *codec.Coder) {
	codec.Word(c, &d.Stream)
	codec.Word(c, &d.Backup)
	codec.String(c, &d.Name)
	codec.Word(c, &d.Since)
	codec.Bools(c, &d.Again, &d.Found)
}
