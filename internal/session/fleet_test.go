package session

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/verify/longtest"
	"github.com/lanternway/lethe/internal/wire"
)

// A fleet is many processes, whose replies share one node's link. The node itself sees no queue.
type fleet struct {
	worlds []*world
	random *rand.Rand
	free   time.Duration
	calls  []*Call // under way
}

const replyTakes = time.Second / 3000

func newFleet(t *testing.T) *fleet {
	f := &fleet{random: rand.New(rand.NewPCG(1, 2))}
	for range 200 {
		w := newWorld(t)
		w.down["n2"], w.down["n3"] = redirect(1), redirect(1)
		w.expect(request(wire.Get), "")
		w.runFor(time.Hour + time.Second - w.now)
		w.data = func(a attempt) outcome {
			o := serve(a, "fresh")
			o.reply.(*wire.Response).Timed = true
			f.free = max(f.free, w.now) + replyTakes
			return o.delayed(f.free - w.now)
		}
		f.worlds = append(f.worlds, w)
	}
	return f
}

// offer makes turns of ten reads. The load, and what is served meanwhile, are parts of what the link carries.
func (f *fleet) offer(load float64, length time.Duration) (served float64) {
	step := time.Duration(float64(10*replyTakes) / load)
	for range length / step {
		w := f.worlds[f.random.IntN(len(f.worlds))]
		for range 10 {
			f.calls = append(f.calls, w.start(request(wire.List)))
		}
		for _, w := range f.worlds {
			w.runFor(step)
			w.attempts = nil
		}
	}
	f.calls = slices.DeleteFunc(f.calls, func(c *Call) bool {
		if c.done && c.err == nil {
			served += float64(replyTakes) / float64(length)
		}
		return c.done
	})
	return served
}

func TestAFullLinkCarriesFewRepliesThatLapse(t *testing.T) {
	longtest.Mark(t)
	f := newFleet(t)
	for _, stretch := range []struct{ load, least float64 }{{0.8, 0.79}, {1.2, 0.6}, {1.5, 0.9}} {
		if served := f.offer(stretch.load, 10*time.Second); served < stretch.least {
			t.Errorf("at a load of %v, %.2f of the link is of use", stretch.load, served)
		}
	}
}
