package gateway

import (
	"testing"
	"time"
)

// A loadedGateway gets a call each millisecond.
type loadedGateway struct {
	*threadFit
	now, cpu         time.Duration
	running, changes int
}

func newLoadedGateway() *loadedGateway {
	g := &loadedGateway{running: 16}
	g.threadFit = newThreadFit(16, func() time.Duration { return g.cpu }, func(threads int) { g.running, g.changes = threads, g.changes+1 }, 0)
	return g
}

// serve returns the threads that it has afterwards. It uses no more cores than it has threads.
func (g *loadedGateway) serve(d time.Duration, cores float64, calls int64) int {
	for end := g.now + d; g.now < end; {
		g.now += time.Millisecond
		g.cpu += time.Duration(min(cores, float64(g.running)) * float64(time.Millisecond))
		g.note(g.now, calls)
	}
	return g.running
}

func TestThreadsSettleAtWhatTheLoadNeeds(t *testing.T) {
	for cores, want := range map[float64]int{0: 1, 0.5: 1, 0.7: 2, 2: 4, 9.5: 16, 40: 16} {
		g := newLoadedGateway()
		if got := g.serve(time.Minute, cores, 1); got != want || g.changes > 1 {
			t.Errorf("a load of %v cores has %d threads after %d changes, want %d", cores, got, g.changes, want)
		}
	}
}

func TestAGatewayTakesAllThreadsAtTheFirstSignOfMore(t *testing.T) {
	for sign, show := range map[string]func(*loadedGateway){
		"a rise of the load": func(g *loadedGateway) { g.serve(2*lookEvery, 8, 1) },
		"a burst":            func(g *loadedGateway) { g.serve(time.Millisecond, 0.1, callsPerThread+1) },
		"a large body":       func(g *loadedGateway) { g.widen(g.now) },
	} {
		g := newLoadedGateway()
		g.serve(time.Minute, 0.1, 1)
		if show(g); g.running != 16 || g.serve(calmFor*8/10, 0.1, 1) != 16 {
			t.Errorf("after %s it has %d threads", sign, g.running)
		}
		if got := g.serve(3*calmFor, 0.1, 1); got != 1 {
			t.Errorf("long after %s it has %d threads", sign, got)
		}
	}
}

func TestCallsThatWaitForLongChangeTheThreadsOnlyOnce(t *testing.T) {
	g := newLoadedGateway()
	if g.serve(time.Minute, 0.1, 100); g.changes > 1 {
		t.Errorf("the threads have changed %d times", g.changes)
	}
}
