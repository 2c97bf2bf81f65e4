package read

import (
	"cmp"

	"github.com/lanternway/lethe/internal/store/packed"
	"github.com/lanternway/lethe/internal/store/shard"
	"github.com/lanternway/lethe/internal/wire"
)

// HasRoomFor reports whether the reads of a request with writes would soon get a lane.
func (s *Server) HasRoomFor(req *Request) bool {
	req.length = req.likelyLength()
	return !s.backedUp(req)
}

// Complete runs the reads of a request whose writes have been applied, off the loop.
// The state and the snapshot, which it closes, are from just before its entry.
func (s *Server) Complete(req *Request, state *shard.State, snapshot packed.Snapshot, outcome *shard.Outcome, done func(_ *wire.Response, corrupt error)) {
	answer := func(resp *wire.Response, corrupt error) { done(resp, cmp.Or(snapshot.Close(), corrupt)) }
	s.offLoop(req, func(p *pace) {
		if outcome.Response.Err != nil {
			answer(outcome.Response, nil)
			return
		}
		var from packed.Reader = snapshot
		if p != nil {
			from = p.reader(from)
		}
		resp, corrupt := state.Complete(usualReplyBytes, from, &req.Request, outcome)
		switch {
		case p != nil && p.overrun:
			req.length = huge
			s.Complete(req, state, snapshot, outcome, done)
		case corrupt == nil && resp.Err == shard.ErrBulky:
			// It waits however long the line is, since a refusal would lose its reads.
			s.bulky.add(req.Owner, s.host.Elapsed(), func(in *line) {
				answer(state.Complete(wire.MaxRecordsBytes, snapshot, &req.Request, outcome))
				s.bulky.leave(in, s.host.Elapsed())
			})
		default:
			answer(resp, corrupt)
		}
	})
}
