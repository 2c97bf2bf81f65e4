package wire

import (
	"time"

	"github.com/lanternway/lethe/internal/base/codec"
)

// A Sign is one of the waits by which nodes compare their health.
type Sign uint8

// The signs.
const (
	SyncSign  Sign = iota // for the disk
	TripSign              // for the answer to a heartbeat
	ApplySign             // of a committed entry, in a shard that the node leads
	LagSign               // of an entry that the leader has applied, in a shard that it follows
	Signs
)

// Waits come with the answer to a heartbeat, from store version 5. Each is what the sender has lately seen, or negative if it does not know.
type Waits [Signs]time.Duration

// Code is the binary form.
func (w *Waits) Code(c *codec.Coder) {
	for i := range w {
		codec.Int(c, &w[i])
	}
}
