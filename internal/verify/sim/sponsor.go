package sim

import (
	"slices"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
)

// FirstSponsoringSeed begins the seeds in which sponsored reboots come one at a time, and tokens outlast them.
// In the others a token must soon lapse, since its sponsor may be lost.
const FirstSponsoringSeed = 40_000_000_000

// SponsorVouched is what a good range of such seeds meets.
const SponsorVouched Case = "its sponsor has vouched for the store"

const sponsoredReboot Case = "sponsored_reboot"

func (p *profile) prepareForSponsors() {
	p.Sponsors, p.Nodes, p.Founders, p.ReplaceAfter, p.DrainEvery = true, 3, 3, 0, 0
	p.MixedBinaries, p.EarlyStorm, p.FoundedAt, p.StoreFloor = false, false, memory.StoreVersion, memory.StoreVersion
	p.Faults, p.FaultEvery, p.Trap = []Case{sponsoredReboot}, time.Second, 0
}

func (p *profile) tokenLasts() time.Duration {
	if p.Sponsors {
		return time.Minute
	}
	return 2500 * time.Millisecond
}

// rebootBesideSilence stops one of three nodes in order while another is cut off, so that the third sponsors it.
// The silent one then takes the sponsor's place, and when that has changed back, the disk is put back to the stop.
func (w *world) rebootBesideSilence(m *machine) bool {
	if len(w.machines) != 3 || !w.founded() || w.Sponsors && w.faultsNow > 1 {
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
	silent, sponsor, stopped := others[0], others[1], m.image
	w.after(nil, w.withinStorm(2*time.Second), func() {
		w.stopGently(m)
		if stopped = m.disk.Copy(); !w.oneIn(3) {
			m.witness, m.unwitnessed = witness{}, true
		}
		w.sleep(w.withinStorm(w.between(0, 2*time.Second)))
		w.boot(m)
	})
	cutOff(silent, w.between(3*time.Second, 6*time.Second))
	cutOff(sponsor, w.between(0, 4*time.Second))
	w.after(nil, 0, func() {
		m.image = stopped
		w.oldDisk(m)
	})
	cutOff(silent, w.between(time.Second, 5*time.Second))
	return true
}
