package shard

import (
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/rekey"
)

// sealOwners takes the owners' names out of the migrations that were ordered before
// the fence of store version 3. Later ones arrive sealed.
func (r *rules) sealOwners() {
	if r.Fences.Store.Version < memory.StrictVersion {
		return
	}
	r.Renames, _ = rekey.SealAll(r.Renames, r.Hasher)
	if r.Migration != nil {
		r.Migration = new(rekey.Seal(*r.Migration, r.Hasher))
	}
}
