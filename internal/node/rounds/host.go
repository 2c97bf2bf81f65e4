package rounds

import (
	"time"

	"github.com/lanternway/lethe/internal/wire"
)

const (
	// A host gives the shards back once it uses this part of its cores, or of one loop.
	mostOfCores = 0.4
	mostOfLoop  = 0.8
	// A re-key works beside the loop, and giving the shards back would not lessen that.
	besideLoop = 1
	// Below so many requests a second there is little to share, and nothing moves. A turn whose reads
	// leave together is two requests, so a node with 100 turns a second must be well above it.
	leastRate = 100
	steadyFor = 2 * time.Second
	averaged  = 500 * time.Millisecond
	// The control leader of more nodes than this keeps its cores for a lost zone, which brings it work for each node and process.
	smallCluster = 16

	// Each invitation that ends puts the next off for longer, so leaders come to rest.
	firstPause   = 30 * time.Second
	pauseGrows   = 4
	longestPause = time.Hour
)

// A Host decides whether its node invites the leaders of the shards that it follows.
type Host struct {
	Cores int

	last        Sample
	cores, rate float64 // in use, and requests a second
	mood        wire.Mood
	since       time.Duration // it has been fit to invite
	pause       time.Duration
	pausedUntil time.Duration
	rekeyUntil  time.Duration // the average may hold a re-key's work
}

// A Sample is a node's state at a tick.
type Sample struct {
	At       time.Duration
	CPU      time.Duration // used so far
	Requests uint64        // served so far
	Well     bool
	PeerBusy bool
	Rekeying bool
	Controls int // so many nodes, as the control group's leader
}

// Mood is what the node tells its peers.
func (h *Host) Mood() wire.Mood { return h.mood }

// Note takes each tick's sample.
func (h *Host) Note(s Sample) {
	last := h.last
	if h.last = s; last.At == 0 || s.At <= last.At {
		h.since = s.At
		return
	}
	step := (s.At - last.At).Seconds()
	weight := min(step/averaged.Seconds(), 1)
	h.cores += weight * ((s.CPU-last.CPU).Seconds()/step - h.cores)
	h.rate += weight * (float64(s.Requests-min(last.Requests, s.Requests))/step - h.rate)

	if s.Rekeying {
		h.rekeyUntil = s.At + steadyFor
	}
	limit, fit := h.limit(s.At), s.Well && s.Controls <= smallCluster
	switch {
	case h.mood == wire.Inviting:
		if !fit || h.cores > limit {
			h.withdraw(s.At)
		}
	case h.cores > limit/2: // leading three times as much costs about twice as much
		h.mood, h.since = wire.Busy, s.At
	case !fit || s.PeerBusy || h.rate < leastRate || s.At < h.pausedUntil:
		h.mood, h.since = wire.Content, s.At
	case s.At-h.since >= steadyFor:
		h.mood = wire.Inviting
	default:
		h.mood = wire.Content
	}
}

func (h *Host) limit(now time.Duration) float64 {
	most := mostOfLoop
	if now < h.rekeyUntil {
		most += besideLoop
	}
	return min(mostOfCores*float64(max(h.Cores, 1)), most)
}

func (h *Host) withdraw(now time.Duration) {
	if now-h.since > longestPause {
		h.pause = 0
	}
	h.pause = min(max(pauseGrows*h.pause, firstPause), longestPause)
	h.mood, h.since, h.pausedUntil = wire.Busy, now, now+h.pause
}
