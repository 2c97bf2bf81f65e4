package node

import "time"

// A node that is unsure of the present stamps by the earliest time that may be right, so that
// no record outlasts its deadline. A lifetime from there could be too short by all of its doubt.
// So a request that gets a stamp first waits until that earliest time has reached the latest
// one at its arrival. Erases wait too: a later write's stamp must be as good for them.

// awaitDoubt goes on with a request as if it had arrived after the wait.
func (s *shardGroup) awaitDoubt(req *request, doubt time.Duration) {
	wait := func() { s.node.loop.At(req.Arrived+doubt, func(now time.Duration) { s.takeAnew(req, now) }) }
	s.onLoop(req, func(now time.Duration) {
		switch {
		case !s.replica.Leading():
			s.redirect(req, now)
		case s.state.Founded() && s.state.CheckNeeds(req.needs) != nil:
			s.refuseUnfenced(req, now, wait) // or the caller would try other nodes meanwhile, and be in doubt
		default:
			wait()
		}
	})
}

func (s *shardGroup) takeAnew(req *request, now time.Duration) {
	n := s.node
	req.waited, req.Arrived = now-req.Arrived, now
	switch req.Present = n.clock.Present(now); {
	case n.group(s.id) != s.group:
		req.refuse(errNoReplica)
	case req.Present == 0:
		req.refuse(n.clock.Refusal())
	default:
		s.take(req)
	}
}

// validityFromSend adds the wait to a validity, since the caller counts from its send on a clock that may run slower.
func (req *request) validityFromSend(validity time.Duration) time.Duration {
	if validity <= 0 {
		return validity
	}
	return validity + req.waited - req.waited/500
}
