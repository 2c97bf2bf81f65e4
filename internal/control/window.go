package control

import (
	"bytes"
	"slices"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

var theUpgrade = wire.Actor{Name: "the upgrade"}

// StoreFence returns the store version below which no binary applies this log any further.
func (m *Machine) StoreFence() memory.Version { return m.floors.Store.Fence() }

// StoreFloor returns the store fleet's floor.
func (m *Machine) StoreFloor() memory.Version { return m.floors.Store.Version }

// RaiseIntoWindow returns the next call that brings the store floor to where this binary serves,
// or nil. It waits for every member: with a majority, a rolling restart would end the way back by accident.
// It evicts, since no older process could be served anyway.
func (m *Machine) RaiseIntoWindow() *wire.Call {
	f, call := &m.floors.Store, m.rise()
	if m.cluster == nil || f.Version >= call.Version || len(m.oldNodes(m.binary)) > 0 || m.restoring() {
		return nil
	}
	due := f.Version < m.binary.OldestFloor() || m.hasAskedForRise()
	mustEndFirst := f.Raise != nil && (f.Raise.Evict || f.Target() != call.Version) && !m.FenceWouldEndRise()
	if !due || mustEndFirst || m.checkMajorities(call.Version) != nil {
		return nil
	}
	return &call
}

func (m *Machine) rise() wire.Call {
	return wire.Call{Verb: wire.RaiseFloor, Fleet: memory.StoreFleet, Version: m.binary.EntryFloor(), Evict: true, By: theUpgrade}
}

// FenceWouldEndRise reports whether an operator's raise is about to enter the window short of the rise, after which
// nothing would show that one is due. So the rise is asked for first. That is refused, but stays in the audit trail.
func (m *Machine) FenceWouldEndRise() bool {
	f, oldest := &m.floors.Store, m.binary.OldestFloor()
	entersShort := f.Version < oldest && oldest <= f.Target() && f.Target() < m.binary.EntryFloor()
	return f.State() == wire.Fencing && entersShort && !m.restoring() && !m.hasAskedForRise()
}

func (m *Machine) hasAskedForRise() bool {
	details := m.details(m.rise())
	return slices.ContainsFunc(m.trail, func(e wire.AuditEntry) bool {
		return e.Action == wire.RaiseFloor && e.By == theUpgrade && bytes.Equal(e.Details, details)
	})
}

// WithdrawLowerRaise returns the call that gives up an operator's raise which would stop short of that one, or nil.
func (m *Machine) WithdrawLowerRaise() *wire.Call {
	f := &m.floors.Store
	stopsShort := f.State() == wire.Draining && f.Target() < m.binary.EntryFloor()
	if !stopsShort || f.Version >= m.binary.OldestFloor() || m.restoring() {
		return nil
	}
	return &wire.Call{Verb: wire.WithdrawRaise, Fleet: memory.StoreFleet, By: theUpgrade}
}
