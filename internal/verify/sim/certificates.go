package sim

import (
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// There is no TLS here, so a certificate is only its dates. That is all that the control group knows of one.

const (
	certificatesBarred Case = "certificate floors raised"
	barRefused         Case = "certificate floors refused for a node's sake"
)

func (m *machine) certificates() wire.NodeCertificates {
	return wire.NodeCertificates{Own: wire.CertificateDates{From: m.certifiedFrom, Until: memory.TimeOf(time.Date(9000, 1, 1, 0, 0, 0, 0, time.UTC))}}
}

// renewCertificates has an operator give some machines a new one now and then, and ask for any floor.
func (w *world) renewCertificates() {
	var latest, floor memory.Time
	for w.sleep(w.spell()); w.now < w.calmAt; w.sleep(w.between(time.Second, stormFor/4)) {
		latest++
		passedOver := pick(w.dice, nil, nil, w.anyMachine())
		for _, m := range w.machines {
			if m != passedOver {
				m.certifiedFrom = latest
			}
		}
		w.sleep(w.between(0, 2*time.Second))
		members := w.operator.Map()
		asked := pick(w.dice, latest, latest, latest-1, 1)
		switch err := w.tryCall(wire.Call{Verb: wire.RaiseCertificateFloor, CertificateFloor: asked}).Err; {
		case err == nil && asked < floor:
			w.fail("the certificate floor has fallen from %d to %d", floor, asked)
		case err == nil && asked > floor:
			floor = asked
			w.count(certificatesBarred)
			w.checkNoneBarred(members, floor)
		case err != nil && err.Code == memory.Conflict && asked > floor:
			w.count(barRefused)
		}
	}
}

// checkNoneBarred takes the members from before the call. One that has been given up since does not count.
func (w *world) checkNoneBarred(members *wire.Map, floor memory.Time) {
	for _, m := range w.machines {
		if m.certifiedFrom >= floor || members.Member(m.id) == nil {
			continue
		}
		if node := w.insist(wire.Call{Verb: wire.GetNode, Node: &wire.Member{ID: m.id}}).Node; node != nil && !node.Lost {
			w.fail("the certificate floor %d bars %s, whose certificate is from %d", floor, m.name, m.certifiedFrom)
		}
	}
}
