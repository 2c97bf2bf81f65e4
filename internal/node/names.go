package node

import (
	"cmp"
	"time"
)

// takeErase holds an erase to what its names mean, where the log would not: below
// store floor 3 it lets a name reach too far.
//
// The answer is confirmed as a read is, so it rests on no names that had been
// retired before the request arrived.
func (s *shardGroup) takeErase(req *request, now time.Duration) {
	if !s.state.Founded() || s.state.CheckErases(s.node.store.Snapshot, req.wire()) == nil {
		s.takeIfFenced(req, now)
		return
	}
	s.confirm(req.Arrived, func(confirmed bool) {
		if !confirmed {
			s.redirect(req, now)
			return
		}
		s.node.post(func(now time.Duration) {
			if refusal := cmp.Or(s.state.CheckReach(req.wire(), req.Permit), s.state.CheckErases(s.node.store.Snapshot, req.wire())); refusal != nil {
				req.refuse(refusal)
			} else {
				s.takeIfFenced(req, now)
			}
		})
	})
}
