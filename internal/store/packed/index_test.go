package packed

import (
	"math/rand/v2"
	"slices"
	"testing"
)

// A namespace gives many postings one term, so the first guess can be far off.
func TestPostingsAreFoundHoweverTheirTermsAreSpread(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 300 {
		common, skew := term(random.Uint32()), random.IntN(4)
		draw := func() posting {
			terms := [...]term{term(random.Uint32()), common, ^term(0), 0}
			return postingOf(terms[random.IntN(1+skew)], 1+random.Uint64N(1000))
		}
		all := make([]posting, random.IntN(1<<random.IntN(11)))
		for i := range all {
			all[i] = draw()
		}
		ps := netOf(slices.Clone(all))
		for _, p := range slices.Concat(all, []posting{draw(), draw(), {}, noPosting}) {
			if n := ps.before(p); ps.at(n).compare(p) < 0 || n > 0 && ps.at(n-1).compare(p) >= 0 {
				t.Fatalf("%x does not belong at %d of %d", p, n, ps.len())
			}
		}
	}
}
