package read

import (
	"slices"

	"github.com/lanternway/lethe/internal/base/admit"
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

// firstLength is what a read is taken for. Only a long one is lent sorted keys.
func (s *Server) firstLength(req *Request) length {
	if s.SortsEagerly && slices.ContainsFunc(req.Ops, isByKey) {
		return long
	}
	return req.likelyLength()
}

func isByKey(op wire.Op) bool { return op.Order != nil }

func (req *Request) likelyLength() length {
	records := 0
	for i := range req.Ops {
		op := &req.Ops[i]
		if op.Kind.Writes() {
			continue
		}
		if op.Kind == wire.List && op.WithEmbeddings { // as an export has them, with lookups for each
			records += 3 * op.Limit
		}
		if records += max(op.Limit, 1); records > wire.ShortRecords ||
			op.Kind != wire.Get && (op.Kind != wire.List || op.Filter != nil || op.Offset > 0) {
			return long
		}
	}
	return short
}

// offLoop runs a request's reads: long ones when it is their turn, and with a pace.
func (s *Server) offLoop(req *Request, f func(*pace)) {
	switch {
	case req.length != short:
		s.runIn(s.lanes[req.length], req, f)
	case req.Writes(): // one turn of the loop may apply hundreds
		s.inLane(s.batches, s.work(req, s.batches), func(*admit.Ticket) { f(nil) }, nil)
	default:
		s.host.Go(func() { f(nil) })
	}
}
