package control

import (
	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/control/lease"
	"github.com/lanternway/lethe/internal/wire"
)

func (m *Machine) answerLeases(call *wire.Call) wire.Reply {
	switch call.Verb {
	case wire.GrantLease:
		return m.grant(call.Lease, call.By.Key)
	case wire.RenewLease:
		return m.renew(m.leaseOf(call), call.Lease)
	default:
		return m.release(m.leaseOf(call))
	}
}

func (m *Machine) grant(req *wire.LeaseRequest, by wire.KeyID) wire.Reply {
	if l := m.leases.Granted(req); l != nil && l.Key == by {
		return m.renew(l, req)
	}
	if err := m.admit(req.Versions); err != nil {
		return refuse(err)
	}
	l, err := m.leases.Grant(req, by)
	if err != nil {
		return refuse(err)
	}
	m.save(layout.ControlClock.Key(), m.leases.Clock)
	m.save(layout.ControlLeases.Key(uint64(l.ID)), l)
	return m.granted(l)
}

// admit refuses versions to which a floor or a rollback has closed the door.
func (m *Machine) admit(v memory.Versions) *memory.Error {
	for _, fleet := range memory.Fleets {
		f, version := m.floors.Of(fleet), *v.Of(fleet)
		switch {
		case version < f.Version:
			return memory.Errorf(memory.BelowFloor, "%s version %d is below the floor of %d; upgrade this process", fleet, version, f.Version)
		case f.Shuts(v):
			return memory.Errorf(memory.BelowFloor,
				"%s version %d gets no new lease while the floor is being raised to %d; upgrade this process, or withdraw the raise", fleet, version, f.Target())
		}
	}
	if g := m.latest(); g.evicts(v) {
		return memory.Errorf(memory.Conflict,
			"app version %d is evicted while migration %q is rolled back; run a version below %d, or wait for the rollback", v.App, g.Order.Name, g.Order.Version)
	}
	return nil
}

// leaseOf returns the lease that a call names, unless another key took it.
func (m *Machine) leaseOf(call *wire.Call) *lease.Lease {
	if l := m.leases.Get(call.Lease.ID); l != nil && l.Key == call.By.Key {
		return l
	}
	return nil
}

func (m *Machine) renew(l *lease.Lease, req *wire.LeaseRequest) wire.Reply {
	if l == nil {
		return refuse(memory.Errorf(wire.LeaseLapsed, "lease %d has ended; take a new one", req.ID))
	}
	if !m.evicts(l.Versions) {
		m.leases.Renew(l, req.Callers)
		m.save(layout.ControlLeases.Key(uint64(l.ID)), l)
	}
	return m.granted(l)
}

func (m *Machine) granted(l *lease.Lease) wire.Reply {
	grant := &wire.Grant{Token: l.Token, Ticks: m.leases.Period}
	if m.StoreFloor() >= memory.NamedModels {
		grant.StoreFloor = m.StoreFloor()
	}
	return wire.Reply{Lease: grant}
}

func (m *Machine) evicts(v memory.Versions) bool {
	return m.floors.App.Evicts(v) || m.floors.Store.Evicts(v) || m.latest().evicts(v)
}

func (m *Machine) release(l *lease.Lease) wire.Reply {
	if l != nil {
		m.leases.End(l)
		m.ended(l, wire.Released)
	}
	return wire.Reply{}
}

func (m *Machine) tick() {
	for _, l := range m.leases.Tick() {
		if m.evicts(l.Versions) {
			m.ended(l, wire.Evicted)
		} else {
			m.ended(l, wire.Lapsed)
		}
	}
	m.save(layout.ControlClock.Key(), m.leases.Clock)
}

func (m *Machine) ended(l *lease.Lease, how wire.Ending) {
	m.batch.Delete(layout.ControlLeases.Key(uint64(l.ID)))
	for _, fleet := range memory.Fleets {
		if end := m.floors.Of(fleet).Drain(l, how, m.leases.Now); end != nil {
			m.save(layout.LeaseEnd(fleet, uint64(l.ID)), end)
		}
	}
}

// holders describes the live leases whose versions match.
func (m *Machine) holders(match func(memory.Versions) bool) []wire.Holder {
	holders := []wire.Holder{}
	for _, l := range m.leases.Where(match) {
		holders = append(holders, m.leases.Holder(l, m.evicts(l.Versions)))
	}
	return holders
}
