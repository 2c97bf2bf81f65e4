package packed

import (
	"testing"

	"github.com/lanternway/lethe/internal/base/kv/layout"
)

// Write-back goes on before a Draft opens an owner, and between its reads.
func TestASoundDraftHasReadRight(t *testing.T) {
	var sound, missed, spoilt int
	for seed := range uint64(4) {
		tr := newTrial(t, seed, map[string]int{})
		writeBack := func() {
			if tr.random.IntN(2) == 0 {
				tr.store.Scrub()
				tr.drain()
			}
		}
		for range 12 {
			tr.write()
			tr.batch(30, 80)
			place := skewed(tr.random, places)
			check := func(d Draft, wrongs *int) {
				wrong := tr.model.differs(d, tr.model.all(place))
				if d.Sound() {
					tr.check(wrong)
					sound++
				} else if wrong != nil {
					*wrongs++
				}
				_ = d.Commit() // it may have taken a moved page for corruption
			}
			check(tr.store.DraftInMemory(), &missed)
			d := tr.store.DraftOffLoop()
			writeBack()
			tr.write()
			d.Get(layout.EraseState(place))
			writeBack()
			check(d, &spoilt)
			tr.read()
		}
	}
	if sound == 0 || missed == 0 || spoilt == 0 {
		t.Errorf("%d drafts were sound, %d wrong for a miss, and %d for a write-back", sound, missed, spoilt)
	}
}
