package read

import (
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/packed"
	"github.com/lanternway/lethe/internal/wire"
)

// A read has one of three lengths, and its length is found out by running it. A
// short one runs where it arrives, unless it must wait for the disk. The others
// run in lanes, which leave a core free for the short ones and the loop. Huge ones
// have lanes of their own, so that a search of a million rows is never in the way
// of one of a thousand.
type length uint8

const (
	short length = iota
	long
	huge
)

func (req *Request) likelyLength() length {
	records := 0
	for i := range req.Ops {
		op := &req.Ops[i]
		if op.Kind.Writes() {
			continue
		}
		if records += max(op.Limit, 1); records > wire.ShortRecords ||
			op.Kind != wire.Get && (op.Kind != wire.List || op.Filter != nil || op.Offset > 0) {
			return long
		}
	}
	return short
}

// ErrNoLane refuses a read that would wait too long for its turn.
var ErrNoLane = memory.Errorf(memory.Overloaded, "the node has too many searches and other long reads waiting; send fewer")

// A read is huge once it has passed both of these. Time alone would not tell it
// from a small one on a busy machine.
const (
	hugeKeys = 8 << 10
	hugeTime = 20 * time.Millisecond
)

func (s *Server) openLanes(cores int) {
	// A small node on a large machine has memory for the replies of fewer lanes.
	cores = min(cores, max(int(s.replyRoom/usualReplyBytes), 4))
	s.lanes[short] = newLanes(s.host, diskLanes, diskPatience)
	s.lanes[long] = newLanes(s.host, cores-1-cores/4, 250*time.Millisecond)
	s.lanes[huge] = newLanes(s.host, cores/4, 10*time.Second)
}

// backedUp reports whether a request's reads would wait too long for a lane.
func (s *Server) backedUp(req *Request) bool {
	return req.length != short && s.lanes[req.length].backedUp(req.Owner, s.host.Elapsed())
}

// offLoop runs a request's reads: long ones when it is their turn, and with a pace.
func (s *Server) offLoop(req *Request, f func(*pace)) {
	if req.length == short {
		s.host.Go(func() { f(nil) })
		return
	}
	lanes := s.lanes[req.length]
	lanes.add(req.Owner, s.host.Elapsed(), func(in *line) {
		p := &pace{server: s, lanes: lanes, line: in, began: s.host.Elapsed()}
		f(p)
		p.lanes.leave(p.line, s.host.Elapsed())
	})
}

// A pace watches a read in a lane. When the read proves huge it changes
// lanes. If none is free it has overrun: it cuts the scans short, and nothing that
// it returned may be used.
type pace struct {
	server  *Server
	lanes   *lanes
	line    *line
	began   time.Duration
	keys    int
	overrun bool
}

// reader returns one that keeps to the pace.
func (p *pace) reader(r packed.Reader) packed.Reader { return &countedReader{r, p.step} }

func (p *pace) step() (more bool) {
	if p.keys++; p.keys >= hugeKeys && p.keys%256 == 0 {
		p.review()
	}
	return !p.overrun
}

func (p *pace) review() {
	wide := p.server.lanes[huge]
	if p.lanes == wide {
		return
	}
	now := p.server.host.Elapsed()
	if now-p.began < hugeTime {
		return
	}
	if in := wide.enter(p.line.owner); in == nil {
		p.overrun = true
	} else {
		p.lanes.leave(p.line, now)
		p.lanes, p.line = wide, in
	}
}
