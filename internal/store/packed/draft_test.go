package packed

import (
	"testing"

	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/memory"
)

// Write-back goes on before a Draft opens an owner, and between its reads.
func TestASoundDraftHasReadRight(t *testing.T) {
	var sound, missed int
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
			check := func(d Draft) (isSound bool) {
				wrong := tr.model.differs(d, tr.model.all(place))
				if isSound = d.Sound(); isSound {
					tr.check(wrong)
					sound++
				} else if wrong != nil {
					missed++
				}
				tr.check(d.Commit())
				return isSound
			}
			check(tr.store.DraftInMemory())
			d := tr.store.batch()
			writeBack()
			tr.write()
			d.Get(layout.EraseState(place))
			writeBack()
			d.Newest(Query{Place: place, From: 1})
			writeBack()
			tr.store.values.forgetAll(func(memory.Hash) bool { return true })
			if !check(d) {
				t.Fatal("a write-back has spoilt a draft")
			}
			tr.read()
		}
	}
	if sound == 0 || missed == 0 {
		t.Errorf("%d drafts were sound, and %d wrong for a miss", sound, missed)
	}
}
