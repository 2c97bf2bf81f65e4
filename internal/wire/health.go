package wire

import (
	"time"

	"github.com/lanternway/lethe/internal/base/codec"
)

// A Sign is one of the waits by which nodes compare their health.
type Sign uint8

// The signs.
const (
	SyncSign   Sign = iota // for the disk
	TripSign               // for the answer to a heartbeat, beyond what the distance explains
	HiccupSign             // for the few answers that take far longer, as on a link that loses packets; a fading sum
	ApplySign              // of a committed entry, in a shard that the node leads
	LagSign                // of an entry that the leader has applied, in a shard that it follows
	Signs
)

// Waits are what a node has lately seen. Each is negative if it does not know.
type Waits [Signs]time.Duration

// Health comes with the answer to a heartbeat, from store version 5.
type Health struct {
	Waits Waits
	// Link is what the sender's own heartbeats show of the receiver. A node that runs only now and
	// then does not see that: it sends its heartbeats while it runs, and has their answers at once.
	Link Link
	// SickFor is how long the sender has been sick in all, since it was last well for long.
	SickFor time.Duration
	Mood    Mood
	// Allowance is how much of the sender a re-key in the receiver's shards may take, in millionths of a core.
	Allowance uint32
}

// A Mood says whether a node would lead more shards than the map gives it.
type Mood uint8

// The moods.
const (
	Content Mood = iota
	Inviting
	Busy // too much so for another node to take its shards on
)

// A Link is the TripSign and the HiccupSign between two nodes.
type Link struct {
	Trip, Hiccups time.Duration
	Latest        time.Duration // of the trips
}

// Code is the binary form.
func (h *Health) Code(c *codec.Coder) {
	for i := range h.Waits {
		codec.Int(c, &h.Waits[i])
	}
	codec.Int(c, &h.Link.Trip)
	codec.Int(c, &h.Link.Hiccups)
	codec.Int(c, &h.Link.Latest)
	codec.Int(c, &h.SickFor)
	codec.Uint(c, &h.Mood)
	codec.Uint(c, &h.Allowance)
}
