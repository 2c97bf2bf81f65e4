package packed

import (
	"bytes"
	"math/rand/v2"
	"sync"
	"testing"
)

func TestABufferFitsEverySizeOfItsClass(t *testing.T) {
	capacities := map[*sync.Pool]int{}
	for size := 1; size <= 1<<mostReusedBits+1; size++ {
		rounded, pool := classOf(size)
		if _, again := classOf(rounded); rounded < size || rounded > size+size/8+1 || again != pool {
			t.Fatalf("%d bytes are rounded to %d", size, rounded)
		}
		if known := capacities[pool]; pool != nil && known != 0 && known != rounded {
			t.Fatalf("one pool has buffers of %d and %d bytes", known, rounded)
		}
		capacities[pool] = rounded
	}
}

// Each reader holds some values while the others evict them, and load theirs into whatever is spare.
func TestNoValueChangesUnderItsReader(t *testing.T) {
	const size = 4000
	var c cache
	c.init(8 * size)
	content := func(id uint64) []byte { return bytes.Repeat([]byte{byte(id)}, size) }
	var readers sync.WaitGroup
	for seed := range uint64(4) {
		readers.Go(func() {
			random := rand.New(rand.NewPCG(seed, 0))
			for range 300 {
				var l *loan
				if random.IntN(4) > 0 {
					l = new(loan)
				}
				held := map[uint64][]byte{}
				for range random.IntN(3 * maxCachedLoads) {
					key := cacheKey{id: random.Uint64N(64)}
					value, found := c.get(key, true, l)
					if !found {
						value = usedBuffer(size)
						copy(value, content(key.id))
						c.add(key, value, l)
					}
					held[key.id] = value
				}
				for id, value := range held {
					if !bytes.Equal(value, content(id)) {
						t.Errorf("value %d has become %d", id, value[0])
						return
					}
				}
				if l != nil {
					l.end()
				}
			}
		})
	}
	readers.Wait()
}
