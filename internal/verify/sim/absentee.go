package sim

import (
	"slices"
	"time"

	"github.com/lanternway/lethe/internal/wire"
)

// forgetBesideAbsentee has a voter of a control group of five rejoin on an old disk, without the leader's
// answer. Just before, it was the only one to hear that leader, whose mail to the others comes late.
func (w *world) forgetBesideAbsentee(m *machine) bool {
	leader := slices.MaxFunc(w.machines, func(a, b *machine) int {
		return int(a.ledIn[wire.ControlGroup]) - int(b.ledIn[wire.ControlGroup])
	})
	if w.Nodes < 5 || m == leader || !w.mayForget(m) {
		return false
	}
	m.keepImage()
	lag := path{lag: w.between(500*time.Millisecond, 2*time.Second)}
	alone := w.withinStorm(w.between(0, 2*wire.TickPeriod))
	w.after(nil, 0, func() {
		w.impairFor(alone, lag, func(from, to site) bool { return from == leader.site && to != m.site })
	})
	w.sleep(alone)
	w.after(nil, 0, func() { w.oldDisk(m) })
	w.impairFor(w.withinStorm(w.between(time.Second, 4*time.Second)), path{cuts: 1}, link(leader.site, m.site))
	return true
}
