package read

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/raft/replica"
	"github.com/lanternway/lethe/internal/store/shard"
	"github.com/lanternway/lethe/internal/wire"
)

// A short read that misses the cache is cheapest where it arrives. But once such
// reads wait for the disk, each holds up all that its connection brings after it.
// They then run in lanes, as many as keep a disk busy.
const (
	diskLanes    = 32
	diskPatience = 250 * time.Millisecond
	diskRead     = 150 * time.Microsecond // a read that takes longer has waited
	coldSamples  = 16
	// A larger reply is slow by its size. In every lane at once, such replies would
	// outgrow a small node; on their connection they wait for its reader.
	coldReplyBytes = 256 << 10
)

var errDiskBusy = memory.Errorf(memory.Overloaded, "the node has too many reads waiting for its disk; try again shortly")

// coldness is how many more of the latest short reads of the store have waited
// than have not, up to coldSamples.
type coldness struct{ waited atomic.Int32 }

// note may lose a sample to another goroutine's.
func (c *coldness) note(took time.Duration, resp *wire.Response) {
	slow := took > diskRead && resp != nil && resp.Err != shard.ErrBulky && resp.RecordBytes() <= coldReplyBytes
	if waited := c.waited.Load(); slow && waited < coldSamples {
		c.waited.Store(waited + 1)
	} else if !slow && waited > 0 {
		c.waited.Store(waited - 1)
	}
}

func (c *coldness) cold() bool { return c.waited.Load() > coldSamples/2 }

// loads has the owners for whom a read is at the disk, and the reads that wait for that one.
// The reads of a turn need the same few values, so they take one lane and one trip.
type loads struct {
	mu      sync.Mutex
	waiting map[memory.Hash][]func(admitted bool)
}

// maxFollowers is about two turns' reads. More would keep a busy owner to one lane.
const maxFollowers = 16

// join has a read run after the one under way for its owner, or reports that it is first.
// If it does neither, the read is on its own.
func (l *loads) join(place memory.Hash, serve func(admitted bool)) (joined, first bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	followers, loading := l.waiting[place]
	switch {
	case !loading:
		l.waiting[place] = nil
	case len(followers) < maxFollowers:
		l.waiting[place], joined = append(followers, serve), true
	}
	return joined, !loading
}

func (l *loads) end(place memory.Hash) (followers []func(admitted bool)) {
	l.mu.Lock()
	defer l.mu.Unlock()
	followers = l.waiting[place]
	delete(l.waiting, place)
	return followers
}

// serveCold serves a short read in a lane.
func (s *Shard) serveCold(req *Request, leads replica.Leadership, place memory.Hash) {
	if !req.hold() {
		return
	}
	serve := func(admitted bool) {
		if admitted {
			s.serve(req, leads, nil)
		} else {
			req.Node.Refuse(errDiskBusy)
		}
	}
	joined, first := s.loads.join(place, serve)
	if joined {
		return
	}
	serveAll := func(admitted bool) {
		if serve(admitted); first {
			for _, follow := range s.loads.end(place) {
				follow(admitted)
			}
		}
	}
	host, lanes := s.server.host, s.server.lanes[short]
	if !lanes.queue(party{owner: req.Owner}, host.Elapsed(), func(in *line) {
		serveAll(true)
		lanes.leave(in, host.Elapsed())
	}) {
		serveAll(false)
	}
}
