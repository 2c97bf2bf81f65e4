package session

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/verify/openbug"
	"github.com/lanternway/lethe/internal/wire"
)

const tooMuch = 1.3

// A crowd is many processes that read one shard. Their replies queue for its leader's link.
type crowd struct {
	machine
	leader wire.NodeID
}

// newCrowd returns one that has asked too much for a while.
func newCrowd(t *testing.T) *crowd {
	c := newCrowdOf(t, 48)
	c.offer(tooMuch, 6*time.Second)
	return c
}

func newCrowdOf(t *testing.T, processes int) *crowd {
	c := &crowd{machine{random: rand.New(rand.NewPCG(1, 2))}, 1}
	for range processes {
		w := newWorld(t)
		w.expect(request(wire.Get), "")
		w.runFor(time.Hour + time.Second - w.now)
		w.data = func(a attempt) outcome {
			if a.address != fmt.Sprint("n", c.leader) {
				return redirect(c.leader)
			}
			o := serve(a, "fresh")
			o.reply.(*wire.Response).Timed = true
			c.free = max(c.free, w.now) + resultTakes
			return o.delayed(c.free - w.now + c.detour.draw(c.random))
		}
		c.worlds = append(c.worlds, w)
	}
	return c
}

// passShardOn is what a leader does whose link is full. The next one's is empty.
func (c *crowd) passShardOn() { c.leader, c.free = c.leader%3+1, 0 }

func (c *crowd) lanes() (all []*lane) {
	for _, w := range c.worlds {
		all = append(all, w.session.laneTo(fmt.Sprint("n", c.leader), shortRead))
	}
	return all
}

func TestACrowdFillsEachLeadersLinkWithValidReplies(t *testing.T) {
	c := newCrowd(t)
	for range 3 {
		c.passShardOn()
		if served, _ := c.offer(tooMuch, 4*time.Second); served < 0.95 {
			t.Errorf("%.2f of node %d's link is of use", served, c.leader)
		}
	}
}

func TestACrowdThatTakesItsQueueForDistanceStillGetsValidReplies(t *testing.T) {
	c := newCrowd(t)
	for _, l := range c.lanes() {
		l.path.until.Store(0) // as after a minute
	}
	c.offer(tooMuch, 6*time.Second)
	if served, _ := c.offer(tooMuch, 4*time.Second); served < 0.9 {
		t.Errorf("%.2f of the link is of use", served)
	}
}

func TestACrowdsLanesOpenOnceItAsksLess(t *testing.T) {
	c := newCrowd(t)
	c.offer(0.5, 12*time.Second)
	for _, l := range c.lanes() {
		if l.path.narrow.Load() || l.Limit() < laneLimit {
			t.Fatalf("a lane is still held to %d calls", l.Limit())
		}
	}
}

func TestALongerRouteAfterACutKeepsNoLaneNarrow(t *testing.T) {
	for _, longer := range []longWay{{least: 250 * ms}, {least: 400 * ms}} {
		c := newCrowdOf(t, 1)
		c.reroute(longer)
		if _, failed := c.offer(lightLoad, 5*time.Second); failed > 0 || c.lanes()[0].path.narrow.Load() {
			t.Errorf("with a detour of %v, %.2f of the link's calls still fail", longer.least, failed)
		}
	}
}

// The window needs some seconds to tell a route from a queue, and then to grow.
func TestALongerRouteAfterACutFailsNoCall(t *testing.T) {
	if openbug.Reproduces(t, "calls have failed") {
		return
	}
	if failed := newCrowdOf(t, 1).reroute(longWay{least: 300 * ms}); failed > 0 {
		t.Errorf("%.2f of the link's calls have failed", failed)
	}
}

// With no late reply the lane has no window, and falls to its floor until it forgets its quickest reply.
func TestARouteThatGrowsLongerFailsNoCall(t *testing.T) {
	if openbug.Reproduces(t, "calls have failed") {
		return
	}
	c := newCrowdOf(t, 1)
	c.offer(lightLoad, 3*time.Second)
	c.detour = longWay{least: 450 * ms}
	if _, failed := c.offer(lightLoad, 20*time.Second); failed > 0 {
		t.Errorf("%.2f of the link's calls have failed", failed)
	}
}

// A stall's replies are all late, as a full link's are. Unless the lane has regrown by the next one, its backlog adds up.
func TestALongRouteThatKeepsStallingFailsNoCall(t *testing.T) {
	const load = 0.35
	c := newCrowdOf(t, 1)
	c.detour = longWay{least: 200 * ms}
	c.offer(load, 3*time.Second)
	for range 8 {
		c.free = c.worlds[0].now + time.Second
		if _, failed := c.offer(load, 4*time.Second); failed > 0 {
			t.Fatalf("%.2f of the link's calls have failed", failed)
		}
	}
}
