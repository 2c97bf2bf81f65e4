package session

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternway/lethe/internal/wire"
)

// A path is the way of short reads to a node and back. The node cannot see a queue of replies on its own
// link, but they would lapse there and be read again, so that the link never cleared. Other lanes have none.
type path struct {
	quickest, until atomic.Int64

	narrow   atomic.Bool // so the window caps the lane
	mu       sync.Mutex
	window   float64
	taken    bool // from the lane to a former leader
	crowded  lately
	leniency leniency
}

const quickestLasts = time.Minute

// queued returns how much longer than the quickest a read has taken, if that puts replies at risk.
func (p *path) queued(took, now time.Duration) time.Duration {
	if p == nil {
		return 0
	}
	if took >= wire.MaxValidity {
		return took
	}
	if int64(took) < p.quickest.Load() || int64(now) > p.until.Load() {
		p.quickest.Store(int64(took))
		p.until.Store(int64(now + quickestLasts))
	}
	quickest := time.Duration(p.quickest.Load())
	if excess := took - quickest; excess > p.leniency.target(patience, quickest) {
		return excess
	}
	return 0
}

// followPath takes in how long a served read was on its way. A lane yields little to a slow path, since the
// delay may be none of its making. But a few dozen such lanes keep a link's queue as long as a reply is valid.
// So from the first reply that comes too late until no call waits, a window like the intake's caps the lane.
func (l *lane) followPath(onItsWay, now time.Duration) {
	p, late := l.path, onItsWay >= wire.MaxValidity
	if p == nil || !late && !p.narrow.Load() {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.narrow.Load() {
		p.window, p.taken = float64(l.Held()), false
	}
	quickest := time.Duration(p.quickest.Load())
	if late { // in a lasting queue, even the quickest has waited
		quickest = 0
		p.leniency.revoke(now)
	}
	p.leniency.note(p.window, 1, now)
	step := windowStep(max(onItsWay-quickest, 0), p.leniency.target(patience, quickest))
	if step < 0 {
		p.window = min(p.window, float64(l.Limit()+1)) // one far above the limit would take long to bite
	}
	switch {
	case late || l.Crowded():
		l.narrowTo(p.window+step, now)
		// After a stall, the limit must keep up with the window. At a new leader a whole crowd would do so at once.
		if step > 0.5 && !p.taken {
			l.SetLimit(min(l.Limit()+1, int64(p.window)))
		}
	case p.crowded.ago(now) > slowSpell:
		p.narrow.Store(false)
		l.SetCeiling(laneLimit)
	}
}

// takeWindowOf spares the next leader's link the late replies by which this lane would find its own window.
func (l *lane) takeWindowOf(former *lane, now time.Duration) {
	if l.path == nil || former.path == nil || !former.path.narrow.Load() {
		return
	}
	l.path.mu.Lock()
	defer l.path.mu.Unlock()
	if !l.path.narrow.Load() || l.path.crowded.ago(now) > slowSpell {
		l.narrowTo(float64(former.Limit()), now)
		l.path.leniency.revoke(now)
		l.path.taken = true
	}
}

// narrowTo needs the path's lock.
func (l *lane) narrowTo(window float64, now time.Duration) {
	p := l.path
	p.window = min(max(window, 1), laneLimit)
	p.narrow.Store(true)
	p.crowded.note(now)
	l.SetCeiling(int64(p.window))
}
