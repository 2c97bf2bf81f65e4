package packed

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/lanternway/lethe/internal/base/memory"
)

func newDirectory(limit int64, owners int) (*directory, []memory.Hash) {
	d, lender, source := new(directory), new(cache), rand.NewChaCha8([32]byte{})
	lender.init(limit)
	d.init(limit, lender)
	all := make([]memory.Hash, owners)
	for i := range all {
		_, _ = source.Read(all[i][:])
	}
	return d, all
}

func TestADirectoryGivesTheLastValueOrNone(t *testing.T) {
	for _, limit := range []int64{0, 300, 10 << 10, 200 << 10} {
		d, all := newDirectory(limit, 1000)
		for i := range 100 { // pairs that share a tag and a drawer
			copy(all[i][:12], all[i+100][:])
		}
		random, stored, hits := rand.New(rand.NewPCG(1, 2)), map[memory.Hash][]byte{}, 0
		var held, copied []byte
		for step := range 50_000 {
			switch place := all[random.IntN(len(all))]; {
			case step%5000 == 0:
				d.forgetAll(func(memory.Hash) bool { return true })
				clear(stored)
			case step%2 == 0:
				if stored[place] = bytes.Repeat([]byte{byte(step)}, random.IntN(400)); step%10 == 0 {
					stored[place] = nil
				}
				d.set(place, stored[place])
			default:
				value, found := d.get(place, latest)
				if found && (!bytes.Equal(value, stored[place]) || (value == nil) != (stored[place] == nil)) || !bytes.Equal(held, copied) {
					t.Fatalf("at step %d it has %x, not %x, or has changed an earlier value", step, value, stored[place])
				}
				if found {
					if hits++; hits%100 == 0 {
						held, copied = value, bytes.Clone(value)
					}
				}
			}
			if taken := d.taken.Load(); taken > limit || taken != d.lender.lent {
				t.Fatalf("it takes %d bytes of %d, and has borrowed %d", taken, limit, d.lender.lent)
			}
		}
		if (hits == 0) != (limit == 0) {
			t.Errorf("with %d bytes it had %d hits", limit, hits)
		}
	}
}

func TestADirectoryIsSmallAndKeepsWhatIsRead(t *testing.T) {
	const owners, valueBytes = 10_000, 80
	d, all := newDirectory(owners*(valueBytes+80), 5*owners)
	for i, place := range all {
		d.set(place, make([]byte, valueBytes))
		if _, found := d.get(all[i%100], latest); !found {
			t.Fatalf("a busy owner was dropped for the %dth", i)
		}
		for n := 0; i == owners-1 && n < owners; n++ {
			if _, found := d.get(all[n], latest); !found {
				t.Fatalf("owner %d of %d was dropped", n, owners)
			}
		}
	}
}
