package read

import (
	"time"

	"github.com/lanternway/lethe/internal/base/admit"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/packed"
)

// A read is huge once it has passed both of these. Time alone would not tell it
// from a small one on a busy machine.
const (
	hugeBytes = hugeKeys * keyBytes
	hugeTime  = 20 * time.Millisecond
)

// Some bytes cost far more than others, as those of large embeddings or of text that is
// slow to fold. So a read is also huge once it has passed reviewBytes and this.
const costlyTime = 200 * time.Millisecond

const (
	hugeKeys    = 8 << 10
	keyBytes    = 1 << 10 // what a stored key counts for
	reviewBytes = 256 * keyBytes
)

// While other owners wait, a huge read starts again behind them after firstTurn. Each
// next turn is twice as long, so one that can end does.
const firstTurn = 2 * time.Second

// longestRead is less than the minute that clients wait for a scan by default, so that they get errTooLong.
const longestRead = 55 * time.Second

// RoomPatience is how long touches and renewals wait for the room that a snapshot holds.
const RoomPatience = 2 * time.Second

var (
	errTooLong = memory.Errorf(memory.TooLarge, "the read did not end within %s; narrow its namespace, simplify its filter, or send fewer in a batch", longestRead)
	errNoRoom  = memory.Errorf(memory.Unavailable, "the read was cancelled, since it kept a nearly full disk from freeing room for touches and renewals; try again, or give the nodes more space")
)

// A pace watches a read in a lane. When the read proves huge it changes lanes. If none
// is free, or its time is up, it has overrun: it cuts the scans short, and nothing that
// it returned may be used.
type pace struct {
	server          *Server
	lanes           *admit.Gate
	lane            *admit.Ticket
	req             *Request
	began           time.Duration
	bytes, reviewAt int
	overrun         bool
	refusal         *memory.Error // if it has overrun for good
}

func (s *Server) newPace(req *Request, lanes *admit.Gate, lane *admit.Ticket) *pace {
	return &pace{server: s, lanes: lanes, lane: lane, req: req, began: s.host.Elapsed(), reviewAt: reviewBytes}
}

// reader returns one that keeps to the pace.
func (p *pace) reader(r packed.Reader) packed.Reader {
	return &countedReader{r, func() bool { return p.spend(keyBytes) }}
}

func (p *pace) spend(bytes int) (more bool) {
	if p.bytes += bytes; p.bytes >= p.reviewAt && !p.overrun {
		p.reviewAt = p.bytes + reviewBytes
		p.review(p.server.host.Elapsed())
	}
	return !p.overrun
}

func (p *pace) review(now time.Duration) {
	switch wide := p.server.lanes[huge]; {
	case now > p.req.Arrived+longestRead:
		p.overrun, p.refusal = true, errTooLong
	case p.req.IsLate(now) && !p.req.Writes():
		p.overrun, p.refusal = true, ErrLate
	case now-p.began >= RoomPatience && p.server.NeedsRoom.Load():
		p.overrun, p.refusal = true, errNoRoom
	case p.lanes == wide:
		if p.overrun = now-p.began > firstTurn<<p.req.turns && wide.Line(p.server.work(p.req, wide)).Others > 0; p.overrun {
			p.req.turns++
		}
	case now-p.began >= hugeTime && p.bytes >= hugeBytes, now-p.began >= costlyTime:
		if lane, free := wide.TryEnter(p.server.work(p.req, wide)); !free {
			p.overrun = true
		} else {
			p.lane.Leave()
			p.lanes, *p.lane = wide, lane
		}
	}
}
