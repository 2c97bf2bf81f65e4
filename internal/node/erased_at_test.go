package node

import (
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
)

func TestAFormerLeadersEraseCountsAsLateAsItMayHaveBeen(t *testing.T) {
	at := func(ms int) memory.Time { return memory.Time(1).Add(time.Duration(ms) * time.Millisecond) }
	for name, c := range map[string]struct{ stamped, tookOver, want memory.Time }{
		"its own":             {at(5000), at(4999), at(5000)},
		"a former one's":      {at(5000), at(9000), at(6000)},
		"just before":         {at(5000), at(5300), at(5300)},
		"without the present": {at(5000), 0, at(6000)},
	} {
		if got := byOwnClock(c.stamped, c.tookOver); got != c.want {
			t.Errorf("%s: got %s, want %s", name, got, c.want)
		}
	}
}
