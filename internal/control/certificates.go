package control

import (
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// raiseCertificateFloor never lowers it. Only the leader knows which certificates are in use, and has checked that.
func (m *Machine) raiseCertificateFloor(floor memory.Time) wire.Reply {
	if floor < m.cluster.CertificateFloor {
		return refuse(memory.Errorf(memory.Conflict, "the certificate floor is at %s and never falls; give the directory of the latest run of `lethe certs`", m.cluster.CertificateFloor))
	}
	if floor > m.cluster.CertificateFloor {
		m.changeMap(func(next *wire.Map) { next.CertificateFloor = floor })
	}
	return wire.Reply{}
}
