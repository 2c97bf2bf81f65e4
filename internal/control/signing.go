package control

import (
	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/control/attest"
	"github.com/lanternway/lethe/internal/wire"
)

// signing is the keys of the proofs of erases. Only the public ones go to a backup target,
// so a restored cluster signs with its own, and goes on listing the others.
type signing struct {
	Private wire.SigningKey `json:"private,omitempty"`
	Public  wire.ProofKeys  `json:"public"`
}

// WantsSigningKey reports whether the leader should draw one.
func (m *Machine) WantsSigningKey() bool {
	return m.cluster != nil && m.signing.Private == nil && m.floors.Store.Fence() >= memory.SignedProofs
}

func (m *Machine) takeSigningKey(key wire.SigningKey) {
	if len(key) == wire.SigningKeyBytes && m.WantsSigningKey() {
		m.signing = signing{key, m.signing.Public.With(attest.PublicKey(key))}
		m.save(layout.ControlSigning.Key(), &m.signing)
	}
}

// inheritProofKeys returns the plan without them, since the shards have no use for them.
func (m *Machine) inheritProofKeys(plan *wire.RestorePlan) *wire.RestorePlan {
	if len(plan.ProofKeys) == 0 {
		return plan
	}
	m.signing.Public = plan.ProofKeys.With(m.signing.Public...)
	m.save(layout.ControlSigning.Key(), &m.signing)
	rest := *plan
	rest.ProofKeys = nil
	return &rest
}
