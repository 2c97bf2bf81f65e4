package read

import (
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

// serveCold serves a short read in a lane.
func (s *Shard) serveCold(req *Request, leads replica.Leadership) {
	host, lanes := s.server.host, s.server.lanes[short]
	if req.hold() && !lanes.queue(req.Owner, host.Elapsed(), func(in *line) {
		s.serve(req, leads, nil)
		lanes.leave(in, host.Elapsed())
	}) {
		req.Node.Refuse(errDiskBusy)
	}
}
