package client

import (
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/control/attest"
)

// A VerifiedReceipt is what a cluster has signed about an erase.
type VerifiedReceipt struct {
	State    ReceiptState `json:"state"`
	Scope    string       `json:"scope,omitzero"` // "owner", "namespace" or "key", if the proof says what was erased
	OwnerID  OwnerID      `json:"owner_id"`
	Epoch    uint64       `json:"epoch"`
	ErasedAt time.Time    `json:"erased_at"`

	// These are as in the ReceiptStatus that the proof came with, if any.
	PurgedAt     time.Time `json:"purged_at,omitzero"`
	Vouched      bool      `json:"vouched,omitzero"` // the purge rests on an operator's word for some disk
	BackupsUntil time.Time `json:"backups_until,omitzero"`
}

// VerifyReceipt checks a Proof without any cluster. The keys are what `lethe status --receipt-keys` prints.
// Unless erase is nil, the proof must be that of this very erase. Any failure is ErrInvalidProof.
func VerifyReceipt(proof string, keys []byte, erase *Erase) (VerifiedReceipt, error) {
	var name *memory.Name
	if erase != nil {
		name = &memory.Name{Owner: erase.Owner, Namespace: memory.NewNamespace(erase.Namespace...), Key: erase.Key}
	}
	s, err := attest.Verify(proof, keys, name)
	if err != nil {
		return VerifiedReceipt{}, err
	}
	return VerifiedReceipt{ReceiptState(s.State), s.Scope, s.OwnerID, s.Epoch, s.ErasedAt.UTC(), timeOrZero(s.PurgedAt), s.Vouched, timeOrZero(s.BackupsUntil)}, nil
}
