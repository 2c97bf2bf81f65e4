package read

import (
	"cmp"

	"github.com/lanternway/lethe/internal/base/clock"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/packed"
	"github.com/lanternway/lethe/internal/store/search"
	"github.com/lanternway/lethe/internal/store/shard"
	"github.com/lanternway/lethe/internal/wire"
)

// Complete runs the reads of a request whose writes have been applied, off the loop.
// The state and the snapshot, which it closes, are from just before its entry.
func (s *Server) Complete(req *Request, state *shard.State, snapshot packed.Snapshot, outcome *shard.Outcome, done func(_ *wire.Response, corrupt error)) {
	s.complete(req, state, snapshot, outcome, true, done)
}

// Preview is Complete for a state whose time has not been logged. No index may learn from it what has expired.
func (s *Server) Preview(req *Request, state *shard.State, snapshot packed.Snapshot, outcome *shard.Outcome, done func(_ *wire.Response, corrupt error)) {
	s.complete(req, state, snapshot, outcome, false, done)
}

func (s *Server) complete(req *Request, state *shard.State, snapshot packed.Snapshot, outcome *shard.Outcome, logged bool, done func(*wire.Response, error)) {
	answer := func(resp *wire.Response, corrupt error) { done(resp, cmp.Or(snapshot.Close(), corrupt)) }
	var run func(most int, p *pace)
	run = func(most int, p *pace) {
		from, spend, indexes := packed.Reader(snapshot), search.Pace(nil), shard.Indexes(nil)
		if p != nil {
			if from, spend = p.reader(from), p.spend; logged {
				indexes = p.lendIndex
			}
		}
		resp, corrupt := state.Complete(most, from, spend, indexes, req.Filters, &req.Request, outcome)
		snapshot.Rest() // no lane or room counts what it holds while it waits
		again := func() {
			if most > usualReplyBytes {
				// It waits however long the line is, since a refusal would lose its reads.
				s.runIn(s.bulky, req, func(p *pace) { run(most, p) })
			} else {
				s.offLoop(req, func(p *pace) { run(most, p) })
			}
		}
		switch {
		case p != nil && p.refusal != nil:
			answer(wire.Refusal(memory.Errorf(memory.OutcomeUnknown, "the batch's writes were applied, but %s", p.refusal.Message)), nil)
		case p != nil && p.overrun:
			req.length = huge
			s.offLoop(req, func(p *pace) { run(most, p) })
		case corrupt == nil && resp.Err == shard.ErrBulky:
			most = wire.MaxRecordsBytes
			again()
		case corrupt != nil || !logged || s.Keep(req, resp, again):
			answer(resp, corrupt)
		}
	}
	s.offLoop(req, func(p *pace) {
		if outcome.Response.Err != nil {
			answer(outcome.Response, nil)
		} else {
			run(usualReplyBytes, p)
		}
	})
}

// EndByDeadline keeps a reply from outlasting a deadline by more than the longest validity.
// It shortens one only while the node is unsure of the present. The caller then reads again.
func (req *Request) EndByDeadline(resp *wire.Response, agreed *clock.Agreement) {
	latest := agreed.Latest(req.Arrived)
	if first := resp.FirstDeadline; first != 0 && first < latest {
		resp.Validity = min(resp.Validity, max(wire.MaxValidity-latest.Sub(first), 0))
	}
}

// View returns the state and an owner's rows, from one moment.
func (s *Shard) View(place memory.Hash) (*shard.State, packed.Snapshot) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.state, s.server.store.SnapshotOf(place)
}
