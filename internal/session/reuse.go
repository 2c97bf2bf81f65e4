package session

// A released call keeps room for the next, up to these sizes.
const (
	keptFrameBytes = 16 << 10
	keptResults    = 32
)

// A firstAttempt is what a call that is reused need not allocate again.
type firstAttempt struct {
	frame []byte
	done  func(reply []byte, err error)
}

func (s *Session) newJob(wake func()) *dataJob {
	j, _ := s.released.Get().(*dataJob)
	if j == nil {
		j = new(dataJob)
	}
	j.call.prepare(s, j, wake)
	return j
}

// Release lets the Session reuse a call that has ended. Neither it nor its Reply may
// be used afterwards; the records' bytes stay the caller's.
//
// Only a call whose one attempt was answered is reused. Any other might yet get a
// reply, which the next call would take for its own.
func (c *Call) Release() {
	j, data := c.job.(*dataJob)
	if !data || !c.done || c.err != nil || c.attempts != 1 || c.scouting.needed || c.seat.waited || c.intake.waited || c.arrears.delayed || cap(c.first.frame) > keptFrameBytes || cap(j.results) > keptResults {
		return
	}
	s, stripe, first, results := c.session, c.stripe, c.first, j.results
	clear(results[:len(j.Ops)])
	*j = dataJob{}
	c.stripe, c.first, j.results = stripe, first, results
	s.released.Put(j)
}
