package control

import (
	"slices"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// What only the operator can know, a restore and an import ask for. This file has the control group's part in that.

// checkAnswers keeps them out of a log that an older binary may apply.
func (m *Machine) checkAnswers(call *wire.BackupCall) *memory.Error {
	if call != nil && call.Answers != nil && m.floors.Store.Version < memory.RestoresAsk {
		return wire.ErrAnswersNeedFloor
	}
	return nil
}

// answers returns those that the cluster's restore was given.
func (m *Machine) answers() wire.RestoreAnswers {
	r := m.backups.Restore
	if r == nil || r.Answers == nil || r.State == wire.RestoreRefused {
		return wire.RestoreAnswers{}
	}
	return *r.Answers
}

// isAnswered reports whether the operator has said how far an old policy reaches.
func (m *Machine) isAnswered(ns memory.Namespace) bool {
	return slices.Contains(m.answers().Follows, ns) || slices.Contains(m.answers().Stays, ns)
}

// leftFloor5 returns when store version 6 raised the floor to 6, or zero. No shard noted
// that time, so the fence of version 7 brings it.
func (m *Machine) leftFloor5() memory.Time {
	if m.floors.Store.Fence() < memory.ImportsAsk {
		return 0
	}
	for _, proof := range m.proofs {
		if proof.Fleet == memory.StoreFleet && proof.Version == memory.WholeVersion {
			return proof.RaisedAt
		}
	}
	return 0
}
