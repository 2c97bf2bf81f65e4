// Package schedtest is a loop that a test turns by hand.
package schedtest

import (
	"time"

	"github.com/lanternway/lethe/internal/node/sched"
)

// A Loop runs nothing until Pass is called. Work off the loop runs there too, in its order among the posts.
type Loop struct {
	*sched.Scheduler
	host host
}

// NewLoop returns a Loop at time zero.
func NewLoop() *Loop {
	l := &Loop{}
	l.Scheduler = sched.New(&l.host, func(f func(time.Duration)) { f(l.Now()) })
	return l
}

// Pass lets a time go by, which may be zero, and runs all that is due in it.
func (l *Loop) Pass(d time.Duration) {
	h := &l.host
	for end := h.now + d; ; {
		switch {
		case len(h.queue) > 0:
			f := h.queue[0]
			h.queue = h.queue[1:]
			f()
		case l.Next() <= end:
			h.now = max(h.now, l.Next())
			l.Fire(h.now)
		default:
			h.now = end
			return
		}
	}
}

type host struct {
	now   time.Duration
	queue []func()
}

func (h *host) Elapsed() time.Duration { return h.now }
func (h *host) Post(f func())          { h.queue = append(h.queue, f) }
func (h *host) Go(f func())            { h.Post(f) }
