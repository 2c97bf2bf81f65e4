package api

import (
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
)

// PathErasures takes a ListErasures.
const PathErasures = "/v1/erasures/list"

// ListErasures reads the feed of erases.
type ListErasures struct {
	Cursor      string  `json:"cursor,omitzero"`
	Limit       *int    `json:"limit,omitzero"`
	WaitSeconds float64 `json:"wait_seconds,omitzero"`
}

func (l *ListErasures) check() *memory.Error {
	if l.WaitSeconds < 0 {
		return invalid("wait_seconds must not be negative")
	}
	return checkLimit(l.Limit)
}

// Erasures answers ListErasures.
type Erasures struct {
	Erasures []Erasure `json:"erasures"`
	Cursor   string    `json:"cursor"`
}

// An Erasure tells of one erase.
type Erasure struct {
	OwnerID   memory.Hash `json:"owner_id"`
	Scope     string      `json:"scope"`
	Epoch     uint64      `json:"epoch"`
	ErasedAt  time.Time   `json:"erased_at"`
	Reference *string     `json:"reference"`
	KeyID     *string     `json:"key_id"`
	Receipt   string      `json:"receipt"`
}

// PathProveErase takes a GetReceipt.
const PathProveErase = "/v1/receipts/prove"

// An EraseProof is a compact JSON Web Signature.
type EraseProof struct {
	Proof string `json:"proof"`
}
