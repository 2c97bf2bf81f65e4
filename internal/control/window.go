package control

import (
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

var theUpgrade = wire.Actor{Name: "the upgrade"}

// StoreFloor returns the store fleet's floor.
func (m *Machine) StoreFloor() memory.Version { return m.floors.Store.Version }

// RaiseIntoWindow returns the next call that brings the store floor to where this binary serves,
// or nil. It waits for every member: with a majority, a rolling restart would end the way back by accident.
// It evicts, since no older process could be served anyway.
func (m *Machine) RaiseIntoWindow() *wire.Call {
	f, target := &m.floors.Store, m.binary.EntryFloor()
	if m.cluster == nil || f.Version >= m.binary.OldestFloor() || len(m.oldNodes(m.binary)) > 0 || m.restoring() {
		return nil
	}
	mustEndFirst := f.Raise != nil && (f.Raise.Evict || f.Target() != target)
	if mustEndFirst || m.checkMajorities(target) != nil {
		return nil
	}
	return &wire.Call{Verb: wire.RaiseFloor, Fleet: memory.StoreFleet, Version: target, Evict: true, By: theUpgrade}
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
