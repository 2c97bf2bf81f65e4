package session

import (
	"testing"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

func (w *world) startWith(key byte, version memory.Version) *Call {
	return w.begin(func(wake func()) *Call {
		return w.session.Start(new(as(version, "a")), wake).As(&wire.Credential{key})
	})
}

func (w *world) leasesHeld() int {
	return len(w.callsOf(wire.GrantLease)) - len(w.callsOf(wire.ReleaseLease))
}

func TestManyVersionsLockNobodyOut(t *testing.T) {
	for name, test := range map[string]struct{ keys, most int }{
		"the same key as everyone": {1, maxLeasesOfKey},
		"many keys":                {100, maxLeases},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			w.ends(w.startWith(0, 1), "")
			w.ends(w.startWith(0, 1), "")
			inUse := w.last().Lease.ID
			for i := range 2 * maxLeases {
				w.ends(w.startWith(byte(i%test.keys), memory.Version(100+i)), "")
			}
			w.runFor(10 * ms)
			equal(w, "leases held", w.leasesHeld(), test.most)
			w.ends(w.startWith(0, 2), "")
			w.ends(w.startWith(0, 1), "")
			equal(w, "the lease that was in use", w.last().Lease.ID, inUse)
			w.runFor(2 * leasePeriod)
			equal(w, "leases held when idle", w.leasesHeld(), 0)
		})
	}
}

func TestAKeyAsksForFewLeasesAtOnce(t *testing.T) {
	w := newWorld(t)
	w.ends(w.startWith(2, 1), "")
	w.control = func(_ string, call *wire.Call) *outcome { return new(w.healthyControl(call).delayed(100 * ms)) }
	var calls []*Call
	for version := range memory.Version(2 * maxLeases) {
		calls = append(calls, w.startWith(1, 100+version))
	}
	w.ends(w.startWith(2, 2), "")
	w.ends(calls[len(calls)-1], memory.Overloaded)
	equal(w, "grants", len(w.callsOf(wire.GrantLease)), maxLeasesOfKey+2)
}
