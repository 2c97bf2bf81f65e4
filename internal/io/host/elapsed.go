package host

import (
	"sync/atomic"
	"time"
)

// tolerance is the most that Elapsed lags the kernel's clock by.
const tolerance = 5 * time.Microsecond

// An elapsedTimer follows the clock that counts suspends, mostly without the system
// call that reading it takes. That clock is Go's monotonic one plus an offset, which
// only a suspend changes. A suspend also moves the wall clock ahead of the monotonic
// one, so the offset is measured again whenever those two have moved apart.
type elapsedTimer struct {
	goClocks    func() (monotonic, wall time.Duration, ok bool)
	kernelClock func() time.Duration

	offset atomic.Int64 // only grows, and never passes the true one
	lead   atomic.Int64 // of the wall clock, when the offset was last measured well
}

func (t *elapsedTimer) now() time.Duration {
	monotonic, wall, ok := t.goClocks()
	if ok && (wall-monotonic-time.Duration(t.lead.Load())).Abs() < tolerance/2 {
		return monotonic + time.Duration(t.offset.Load())
	}
	elapsed := t.kernelClock()
	after, _, stillOK := t.goClocks()
	if !ok || !stillOK {
		return elapsed
	}
	offset := t.offset.Load()
	for measured := int64(elapsed - after); measured > offset; offset = t.offset.Load() {
		t.offset.CompareAndSwap(offset, measured)
	}
	if after-monotonic < tolerance/2 {
		t.lead.Store(int64(wall - monotonic))
	}
	return after + time.Duration(offset)
}

var (
	started = time.Now()
	elapsed = elapsedTimer{goClocks: goClocks, kernelClock: func() time.Duration { return read(elapsedClock) }}
)

// goClocks fails while the wall clock is so wild that Go drops its monotonic reading.
func goClocks() (monotonic, wall time.Duration, ok bool) {
	now := time.Now()
	return now.Sub(started), time.Duration(now.UnixNano()), hasMonotonic(now) && hasMonotonic(started)
}

func hasMonotonic(t time.Time) bool { return t != t.Round(0) }
