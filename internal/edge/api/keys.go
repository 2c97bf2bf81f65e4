package api

import (
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// The paths of API keys and the audit trail.
const (
	PathKeyCreate = "/v1/admin/keys/create"
	PathKeyGet    = "/v1/admin/keys/get"
	PathKeyList   = "/v1/admin/keys/list"
	PathKeyRevoke = "/v1/admin/keys/revoke"
	PathAudit     = "/v1/admin/audit"
)

// CreateKey makes a key.
type CreateKey struct {
	Name           string      `json:"name"`
	Roles          []wire.Role `json:"roles"`
	Owner          *string     `json:"owner,omitzero"`
	OwnerPrefix    *string     `json:"owner_prefix,omitzero"`
	Rate           int         `json:"rate,omitzero"`
	BytesPerSecond int64       `json:"bytes_per_second,omitzero"`
}

// Check refuses an empty owner, so that a variable that was not set makes no key to all.
func (k *CreateKey) Check() *memory.Error {
	if k.Owner != nil && *k.Owner == "" || k.OwnerPrefix != nil && *k.OwnerPrefix == "" {
		return memory.Errorf(memory.InvalidRequest, "the owner or its prefix is empty; leave it out for a key to all owners")
	}
	return nil
}

// Spec converts a request that has passed Check.
func (k *CreateKey) Spec() wire.KeySpec {
	spec := wire.KeySpec{Name: k.Name, Roles: k.Roles, Rate: k.Rate, BytesPerSecond: k.BytesPerSecond}
	if k.Owner != nil {
		spec.Owner = *k.Owner
	}
	if k.OwnerPrefix != nil {
		spec.OwnerPrefix = *k.OwnerPrefix
	}
	return spec
}

// Key names a key, to read or revoke it.
type Key struct {
	ID wire.KeyID `json:"id"`
}

// NewKey answers a create, which is the only time that the secret is shown.
type NewKey struct {
	wire.KeyStatus
	Secret string `json:"key"`
}

// Keys lists the live keys.
type Keys struct {
	Keys []wire.KeyStatus `json:"keys"`
}

// ListAudit asks for the admin actions that follow a sequence number.
type ListAudit struct {
	After uint64 `json:"after,omitzero"`
}

// Audit is a page of admin actions, oldest first. It is empty at the end.
type Audit struct {
	Entries []wire.AuditEntry `json:"entries"`
}
