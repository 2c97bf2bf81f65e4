package control

import (
	"slices"

	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/control/attest"
	"github.com/lanternway/lethe/internal/wire"
)

// signing is the keys of the proofs of erases. Only the public ones go to a backup target,
// so a restored cluster signs with its own, and goes on listing the others.
type signing struct {
	Private wire.SigningKey  `json:"private"`
	Public  wire.ReceiptKeys `json:"public"`
	Unsent  bool             `json:"unsent,omitzero"` // a restore might not list the key, so it signs nothing yet
}

// WantsSigningKey reports whether the leader should draw one for a command, which may found the cluster.
func (m *Machine) WantsSigningKey(cmd *wire.Command) bool {
	if m.cluster == nil {
		return cmd.Found != nil && cmd.Found.StoreVersion >= memory.PlainVersion
	}
	return m.signing.Private == wire.SigningKey{} && m.floors.Store.Fence() >= memory.PlainVersion
}

func (m *Machine) advanceSigning(cmd *wire.Command) {
	s, hasTarget := &m.signing, m.backups.State != "" || m.restoring()
	switch {
	case cmd.SigningKey != wire.SigningKey{} && m.WantsSigningKey(cmd):
		s.Private, s.Public, s.Unsent = cmd.SigningKey, s.Public.With(attest.NewSigner(cmd.SigningKey).Public), hasTarget
	case s.Unsent && (!hasTarget || slices.ContainsFunc(cmd.Tasks, m.sendsKey)):
		s.Unsent = false
	default:
		return
	}
	m.save(layout.ControlSigning.Key(), s)
}

// sendsKey reports whether a pulse has brought the target the public key that it may have lacked.
func (m *Machine) sendsKey(r wire.TaskResult) bool {
	e := &r.Task
	return m.signing.Unsent && r.Problem == "" && e.Kind == wire.PulseTask && e.Stream == m.backups.Stream && slices.Equal(e.ReceiptKeys, m.signing.Public)
}

func (m *Machine) inheritKeys(lost wire.ReceiptKeys) {
	if len(lost) > 0 {
		m.signing.Public = lost.With(m.signing.Public...)
		m.save(layout.ControlSigning.Key(), &m.signing)
	}
}

// inUse is zero while nodes must not sign.
func (s *signing) inUse() (key wire.SigningKey) {
	if !s.Unsent {
		key = s.Private
	}
	return key
}
