package rekey_test

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/lanternway/lethe/internal/store/rekey"
)

// drawNestings returns commits of which many nest a namespace, and the namespaces that they name.
func drawNestings(dice *rand.Rand) (story string, spaces []string) {
	pick := func(among ...string) string { return among[dice.IntN(len(among))] }
	spaces = []string{"a", "b", "a/v", "a/v/v", "b/w/w"}
	for range 3 + dice.IntN(6) {
		from := pick(spaces...)
		to := pick(pick(spaces...), from+pick("/v", "/w", "/x", "/y", "/a", "/v/w"))
		fromEnd, toEnd, _ := strings.Cut(pick(" ", " ", " ", " ", " ", pick("#{k} #m:{k}", "/{l} /{l}/v", "/{l} /{l}/{l}")), " ")
		step := pick("", "", "", "", "t:{o}@") + from + fromEnd + ">" + to + toEnd
		step = pick(step, step, step, step, "{i}@>t:{i}@")
		if _, err := rekey.Compile(told(step)[0].Migration); err == nil {
			story, spaces = story+" "+step, append(spaces, to)
		}
	}
	return story, spaces
}

func TestACensusFindsTheSameThoughItSkipsSteps(t *testing.T) {
	dice := rand.New(rand.NewPCG(1, 2))
	for range 1000 {
		story, spaces := drawNestings(dice)
		h := historyOf(t, told(story))
		for _, space := range spaces {
			for _, owner := range []string{"ana", "t:ana"} {
				if whole, short := h.TenantsBothWays(owner, path(space)); !slices.Equal(whole, short) {
					t.Fatalf("after%s, %s of %s has %v, and not %v", story, space, owner, whole, short)
				}
			}
		}
	}
}
