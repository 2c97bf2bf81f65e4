package packed

import (
	"sync/atomic"

	"github.com/cespare/xxhash/v2"
)

// warmKeys has the hashes of keys that batches have lately looked up. The blocks that answered are very likely
// still in memory, so a Draft that keeps to memory may look a few of them up again. Each put into a thread needs one.
type warmKeys [1024]atomic.Uint64

// maxWarmLookups keeps such a Draft short.
const maxWarmLookups = 8

// mayLookUp is mayReadDisk for one key.
func (b *batch) mayLookUp(key []byte) bool {
	hash := xxhash.Sum64(key)
	slot := &b.source.store.warm[hash%uint64(len(warmKeys{}))]
	if !b.memoryOnly {
		slot.Store(hash)
	} else if slot.Load() == hash && b.warmLookups < maxWarmLookups {
		b.warmLookups++
		return true
	}
	return b.mayReadDisk()
}
