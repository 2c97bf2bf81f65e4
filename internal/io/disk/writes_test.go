package disk

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestALongListOfWritesFindsWhatASearchWould(t *testing.T) {
	random, ws, hits := rand.New(rand.NewPCG(1, 2)), new(writes), 0
	for range 20_000 {
		key := []byte{byte(random.IntN(20)), byte(random.IntN(50))}
		switch hash, dice := hashOf(key), random.IntN(600); dice {
		case 0:
			ws.reset()
		case 1, 2, 3:
			ws.cut(random.IntN(len(ws.list) + 1))
		case 4, 5:
			ws.add(deleteSpan, hash, key, []byte{key[0] + 1})
		default:
			want := slices.ContainsFunc(ws.list, func(w write) bool { return ws.changes(w, hash, key) })
			if _, found := ws.lookup(hash, key); found != want {
				t.Fatalf("among %d writes, found is %t", len(ws.list), found)
			} else if found {
				hits++
			}
			ws.add(setKey, hash, key, bytes.Clone(key))
		}
	}
	if hits == 0 {
		t.Error("nothing was ever found")
	}
}
