package sim

import (
	"slices"
	"time"
)

// rebootBesideSilence stops one of three nodes in order while another is cut off.
// The silent one then takes the third's place, and when that has changed back, the disk is put back to the stop.
func (w *world) rebootBesideSilence(m *machine) bool {
	if len(w.machines) != 3 || !w.founded() {
		return false
	}
	others := slices.DeleteFunc(slices.Clone(w.machines), func(other *machine) bool { return other == m })
	if w.oneIn(2) {
		slices.Reverse(others)
	}
	cutOff := func(node *machine, d time.Duration) {
		w.impairFor(w.withinStorm(d), path{cuts: 1}, func(from, to site) bool {
			return link(node.site, m.site)(from, to) || link(others[0].site, others[1].site)(from, to)
		})
	}
	silent, third, stopped := others[0], others[1], m.image
	w.after(nil, w.withinStorm(2*time.Second), func() {
		w.stopGently(m)
		if stopped = m.disk.Copy(); !w.oneIn(3) {
			m.witness, m.unwitnessed = witness{}, true
		}
		w.sleep(w.withinStorm(w.between(0, 2*time.Second)))
		w.boot(m)
	})
	cutOff(silent, w.between(3*time.Second, 6*time.Second))
	cutOff(third, w.between(0, 4*time.Second))
	w.after(nil, 0, func() {
		m.image = stopped
		w.oldDisk(m)
	})
	cutOff(silent, w.between(time.Second, 5*time.Second))
	return true
}
