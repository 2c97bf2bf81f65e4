package node

import (
	"sync/atomic"
	"time"
)

// A short read that misses the cache is cheapest where it arrives. But once such
// reads wait for the disk, each holds up all that its connection brings after it.
// They then run in lanes, as many as keep a disk busy.
const (
	diskLanes    = 32
	diskPatience = 250 * time.Millisecond
	diskRead     = 150 * time.Microsecond // a read that takes longer has waited
	coldSamples  = 16
)

// coldness is how many more of the latest short reads of the store have waited
// than have not, up to coldSamples.
type coldness struct{ waited atomic.Int32 }

// note may lose a sample to another goroutine's.
func (c *coldness) note(took time.Duration) {
	if waited := c.waited.Load(); took > diskRead && waited < coldSamples {
		c.waited.Store(waited + 1)
	} else if took <= diskRead && waited > 0 {
		c.waited.Store(waited - 1)
	}
}

func (c *coldness) cold() bool { return c.waited.Load() > coldSamples/2 }

// serveCold serves a short read in a lane.
func (s *shardGroup) serveCold(req *request) {
	n, lanes := s.node, s.node.lanes[short]
	if n.hold(req) && !lanes.queue(req.Owner, n.host.Elapsed(), func(in *line) {
		s.serve(req, nil)
		lanes.leave(in, n.host.Elapsed())
	}) {
		req.refuse(errOverloaded)
	}
}
