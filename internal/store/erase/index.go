package erase

import (
	"encoding/binary"

	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/memory"
)

// An Index finds an owner's evidence by scope. Only imports need it, so they
// build it, and it can always be built again from the evidence.
type Index struct {
	Batch  kv.Batch
	Hasher memory.Hasher
	Place  memory.Hash
}

// CatchUp adds at most so many erases, and returns how many are left up to the
// epoch. Evidence that cannot be read counts as an erase of the owner, just now.
func (x Index) CatchUp(epoch, most uint64, now memory.Time) (left uint64) {
	done, _ := binary.Uvarint(x.Batch.Get(layout.ErasesIndexed(x.Place)))
	if done >= epoch {
		return 0
	}
	whole := Scope(x.Hasher, x.Place, memory.Namespace{}, "")
	for last := min(epoch, done+most); done < last; done++ {
		e, ok := evidenceOf(x.Batch, x.Place, done+1)
		if !ok {
			e = Evidence{Time: now, Scope: whole}
		}
		if e.Scope != whole || e.Time > x.Last(whole) {
			x.Batch.Set(layout.LastErase(x.Place, e.Scope), binary.AppendUvarint(nil, uint64(e.Time)))
		}
	}
	x.Batch.Set(layout.ErasesIndexed(x.Place), binary.AppendUvarint(nil, done))
	return epoch - done
}

// Last returns when a scope was last erased, or zero.
func (x Index) Last(scope memory.Hash) memory.Time {
	at, _ := binary.Uvarint(x.Batch.Get(layout.LastErase(x.Place, scope)))
	return memory.Time(at)
}

// TimeOf returns when an owner was raised to an epoch, or zero for epoch 0. If
// the evidence cannot be read, it may have been just now.
func TimeOf(r kv.Reader, place memory.Hash, epoch uint64, now memory.Time) memory.Time {
	if epoch == 0 {
		return 0
	}
	if e, ok := evidenceOf(r, place, epoch); ok {
		return e.Time
	}
	return now
}
