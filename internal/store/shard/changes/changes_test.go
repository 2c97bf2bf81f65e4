package changes_test

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/shard/changes"
)

// What it says of any moment must be safe, and for a recent one exact.
func TestLatelyMatchesAFullHistory(t *testing.T) {
	type history struct {
		changed, wholly memory.Time
		keys            map[string]memory.Time
	}
	random, lately := rand.New(rand.NewPCG(1, 1)), changes.Since(1)
	owners, now, all, exact := map[memory.Hash]*history{}, memory.Time(1), memory.Time(1), 0
	for range 50_000 {
		if now += memory.Time(1 + random.IntN(4000)); random.IntN(2000) == 0 {
			lately.ChangeAll(now)
			all = now
			continue
		}
		place, key := memory.Hasher{}.Owner(fmt.Sprint(random.IntN(300))), fmt.Sprint(random.IntN(3))
		h := cmp.Or(owners[place], &history{keys: map[string]memory.Time{}})
		since := max(now-1-memory.Time(random.IntN(4_000_000)), 1)
		want := [...]bool{max(all, h.changed) <= since, max(all, h.wholly, h.keys[key]) <= since}

		o := lately.Begin(place, now)
		owner, rows := o.Stands(since)
		got := [...]bool{owner, o.Put(key) <= since && rows}
		if owners[place], h.changed, h.keys[key] = h, now, now; random.IntN(5) == 0 {
			o.ChangeAll()
			h.wholly = now
		}
		o.End()

		recent := now.Sub(since) < time.Second
		if got[0] && !want[0] || got[1] && !want[1] || recent && got != want {
			t.Fatalf("after %v the owner and the row stand: %v, want %v", now.Sub(since), got, want)
		}
		if recent && got[0] {
			exact++
		}
	}
	if exact < 1000 {
		t.Errorf("an owner stood only %d times", exact)
	}
}
