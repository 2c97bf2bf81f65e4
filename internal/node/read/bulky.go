package read

import (
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/raft/replica"
	"github.com/lanternway/lethe/internal/wire"
)

// A request of a few bytes can ask for a reply of many megabytes, which is in memory
// three times over until it is queued. So a read gives up at usualReplyBytes, and
// starts again in lanes that are as many as the node has memory for.
const (
	usualReplyBytes = 2 << 20
	bulkyLaneBytes  = 3 * wire.MaxRecordsBytes
)

var errPastAsked = memory.Errorf(wire.ReplyTooLarge, "the reply would be larger than the call allows; allow more, or ask for fewer records")

// replyBytes sets how large a try's reply may grow where its read now runs.
func (s *Server) replyBytes(t *try) int {
	switch {
	case t.length == huge || t.pace != nil && t.pace.lanes == s.bulky:
		t.mostBytes = wire.MaxRecordsBytes
	case t.pace != nil:
		t.mostBytes = usualReplyBytes
	default: // no lane bounds how many these are, so a crowd of them shares the room
		share := s.replyRoom / max(s.shortReads.Load(), 1)
		t.mostBytes = int(min(max(share, coldReplyBytes), usualReplyBytes))
	}
	if t.MaxReplyBytes > 0 {
		t.mostBytes = min(t.mostBytes, t.MaxReplyBytes)
	}
	return t.mostBytes
}

// serveBulky goes on with a read whose reply has passed a number of bytes.
func (s *Shard) serveBulky(req *Request, leads replica.Leadership, passed int) {
	if passed == req.MaxReplyBytes {
		req.Node.Refuse(errPastAsked)
	} else if req.length = long; req.hold() {
		s.server.runIn(s.server.bulky, req, func(p *pace) { s.serve(req, leads, p) })
	}
}
