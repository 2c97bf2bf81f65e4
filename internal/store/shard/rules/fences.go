package rules

import (
	"fmt"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// StoreFence is the store version that the shard's log has switched on.
func (r *Rules) StoreFence() memory.Version {
	if r == nil {
		return 0
	}
	return r.Fences.Store.Version
}

// Strict reports whether a request applies by the rules of store version 3.
func (r *Rules) Strict() bool { return r.StoreFence() >= memory.StrictVersion }

// KeepsPedigrees reports whether a rewritten or imported row says when its content was put.
func (r *Rules) KeepsPedigrees() bool { return r.StoreFence() >= memory.MendedVersion }

// CheckNeeds refuses a request that needs a later store version than that.
func (r *Rules) CheckNeeds(version memory.Version) *memory.Error {
	if version <= r.StoreFence() {
		return nil
	}
	return wire.ErrNeedsFloor(version)
}

var errOldKeys = memory.Errorf(memory.Unavailable, "the node has yet to hear of the latest change of API keys")

// AdmitKeys refuses a request that was let in by an older revision of the API
// keys than the log has. So a node that has missed a revocation serves nobody.
func (r *Rules) AdmitKeys(revision uint64) *memory.Error {
	if r != nil && revision < r.Keys {
		return errOldKeys
	}
	return nil
}

// CheckBinary refuses a binary that is too old for a shard with these rules.
func (r *Rules) CheckBinary(id wire.GroupID, binary memory.Version) error {
	if fence := r.Fences.Store.Version; fence > binary {
		return fmt.Errorf("shard %d needs store version %d, and this binary has %d; upgrade it", id, fence, binary)
	}
	return nil
}
