package session

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/wire"
)

// A machine has a few processes that call many nodes. All their replies queue for its one link.
type machine struct {
	worlds []*world
	random *rand.Rand
	free   time.Duration // the link
	calls  []*Call       // under way
	detour longWay
}

// A longWay is what a reply takes beyond the link.
type longWay struct{ least, spread time.Duration }

func (d longWay) draw(random *rand.Rand) time.Duration {
	if d.spread == 0 {
		return d.least
	}
	return d.least + time.Duration(random.Int64N(int64(d.spread)))
}

const (
	machineNodes = 120
	lightLoad    = 0.2
	resultTakes  = 2 * ms // of the link; a refusal takes a fifth
)

func newMachine(t *testing.T, processes int) *machine {
	m := &machine{random: rand.New(rand.NewPCG(1, 2))}
	for range processes {
		w := newWorld(t)
		w.spreadOver(machineNodes)
		w.expect(request(wire.Get), "")
		w.runFor(time.Hour + time.Second - w.now)
		w.data = func(a attempt) outcome {
			o, takes := redirect(wire.NodeID(a.Shard)), resultTakes/5
			if a.address == fmt.Sprint("n", a.Shard) {
				o, takes = serve(a, "fresh"), resultTakes
			}
			o.reply.(*wire.Response).Timed = true
			m.free = max(m.free, w.now) + takes
			return o.delayed(m.free - w.now + m.detour.draw(m.random))
		}
		m.worlds = append(m.worlds, w)
	}
	return m
}

// spreadOver gives each node a shard with its own number, and replicas of the two before.
func (w *world) spreadOver(nodes wire.NodeID) {
	w.splitInto(uint64(nodes))
	w.shardMap.Members = nil
	for i := range nodes {
		w.shardMap.Members = append(w.shardMap.Members, wire.Member{ID: i + 1, Address: fmt.Sprint("n", i+1), Changed: 1})
		w.shardMap.Shards[i].Replicas = []wire.NodeID{i + 1, (i+1)%nodes + 1, (i+2)%nodes + 1}
	}
}

// offer makes reads. The load, and what is served and fails meanwhile, are parts of what the link carries.
func (m *machine) offer(load float64, length time.Duration) (served, failed float64) {
	step, r := time.Duration(float64(resultTakes)/load), request(wire.List)
	for range length / step {
		r.Owner = fmt.Sprint("owner", m.random.Int())
		m.calls = append(m.calls, m.worlds[m.random.IntN(len(m.worlds))].start(r))
		for _, w := range m.worlds {
			w.runFor(step)
			w.attempts = nil
		}
	}
	m.calls = slices.DeleteFunc(m.calls, func(c *Call) bool {
		if part := float64(resultTakes) / float64(length); c.done && c.err == nil {
			served += part
		} else if c.done {
			failed += part
		}
		return c.done
	})
	return served, failed
}

func TestAMachineWithASlowLinkRecoversFromAnOutage(t *testing.T) {
	const load, outage = 0.67, 3 * time.Second
	m := newMachine(t, 4)
	m.offer(load, time.Second)
	m.free += outage
	if _, failed := m.offer(load, 16*time.Second); failed > 0 || len(m.calls) > 10 {
		t.Errorf("%.2f of the link's calls have failed, and %d calls still wait", failed, len(m.calls))
	}
	for _, w := range m.worlds {
		equal(w, "the intake is narrow", w.session.intake.narrow.Load(), false)
		equal(w, "its places", w.session.intake.Held(), 0)
	}
}

func TestAMachineThatAsksTooMuchStillFillsItsLinkWithValidReplies(t *testing.T) {
	m := newMachine(t, 4)
	m.offer(1.3, 6*time.Second)
	if served, _ := m.offer(1.3, 4*time.Second); served < 0.95 {
		t.Errorf("%.2f of the link is of use", served)
	}
}

func TestOneSlowNodeNarrowsNoIntake(t *testing.T) {
	w := newWorld(t)
	w.down["n2"], w.down["n3"] = redirect(1), redirect(1)
	w.data = func(a attempt) outcome { return serve(a, "lapsed").delayed(2 * wire.MaxValidity) }
	for range 300 {
		w.start(request(wire.Get))
		w.runFor(10 * ms)
		equal(w, "the intake is narrow", w.session.intake.narrow.Load(), false)
	}
}

// reroute cuts the link under a light load. It comes back by a route that no narrow window shortens.
func (m *machine) reroute(longer longWay) (failed float64) {
	m.offer(0.5, 3*time.Second)
	m.free, m.detour = m.free+1500*ms, longer
	_, failed = m.offer(lightLoad, 25*time.Second)
	return failed
}

func TestALongerRouteAfterACutKeepsNoIntakeNarrow(t *testing.T) {
	for _, longer := range []longWay{{least: 150 * ms}, {least: 200 * ms}, {least: 400 * ms}, {spread: 400 * ms}} {
		m := newMachine(t, 1)
		if failed := m.reroute(longer); failed > 0 || m.worlds[0].session.intake.narrow.Load() {
			t.Errorf("with a detour of %v, %.2f of the link's calls have failed, and %d calls still wait", longer, failed, len(m.calls))
		}
	}
}

// With so many processes even the narrowest intakes leave a queue, which each may take for a longer route.
func TestManyProcessesThatAskTooMuchStillFillTheirLinkWithValidReplies(t *testing.T) {
	m := newMachine(t, 8)
	m.offer(1.3, 10*time.Second)
	if served, _ := m.offer(1.3, 4*time.Second); served < 0.95 {
		t.Errorf("%.2f of the link is of use", served)
	}
}
