package node

import (
	"slices"
	"sort"
	"time"
)

// timers holds work for later, soonest first.
type timers []timer

type timer struct {
	at time.Duration
	f  func(now time.Duration)
}

func (ts *timers) add(at time.Duration, f func(now time.Duration)) {
	i := sort.Search(len(*ts), func(i int) bool { return (*ts)[i].at > at })
	*ts = slices.Insert(*ts, i, timer{at, f})
}

// wake has the loop run at a given time.
func (ts *timers) wake(at time.Duration) { ts.add(at, func(time.Duration) {}) }

func (ts *timers) fire(now time.Duration) {
	for len(*ts) > 0 && (*ts)[0].at <= now {
		due := (*ts)[0]
		(*ts)[0], *ts = timer{}, (*ts)[1:]
		due.f(now)
	}
}
