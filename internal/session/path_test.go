package session

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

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
	c := &crowd{machine{random: rand.New(rand.NewPCG(1, 2))}, 1}
	for range 48 {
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
			return o.delayed(c.free - w.now)
		}
		c.worlds = append(c.worlds, w)
	}
	c.offer(tooMuch, 6*time.Second)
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
