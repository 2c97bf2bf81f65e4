package read

import (
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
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

func (req *Request) party() party { return party{req.Permit.KeyID(), req.Owner} }

// ErrNoLane refuses a read that would wait too long for its turn.
var ErrNoLane = memory.Errorf(memory.Overloaded, "the node has too many searches and other long reads waiting; send fewer")

func (s *Server) openLanes(cores int) {
	// A small node on a large machine has memory for the replies of fewer lanes.
	cores = min(cores, max(int(s.replyRoom/usualReplyBytes), 4))
	s.lanes[short] = newLanes(s.host, diskLanes, diskPatience)
	s.lanes[long] = newLanes(s.host, cores-1-cores/4, 250*time.Millisecond)
	s.lanes[huge] = newLanes(s.host, cores/4, 10*time.Second)
}

// backedUp reports whether a request's reads would wait too long for a lane.
func (s *Server) backedUp(req *Request) bool {
	return req.length != short && s.lanes[req.length].backedUp(req.party(), s.host.Elapsed())
}

// offLoop runs a request's reads: long ones when it is their turn, and with a pace.
func (s *Server) offLoop(req *Request, f func(*pace)) {
	if req.length == short {
		s.host.Go(func() { f(nil) })
	} else {
		s.runIn(s.lanes[req.length], req, f)
	}
}

func (s *Server) runIn(lanes *lanes, req *Request, f func(*pace)) {
	lanes.add(req.party(), s.host.Elapsed(), func(in *line) {
		p := s.newPace(req, lanes, in)
		f(p)
		p.lanes.leave(p.line, s.host.Elapsed())
	})
}
