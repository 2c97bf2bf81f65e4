package node

import (
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
)

func TestAFormerLeadersEraseCountsAsLateAsItMayHaveBeen(t *testing.T) {
	at := func(ms int) memory.Time { return memory.Time(1).Add(time.Duration(ms) * time.Millisecond) }
	for name, c := range map[string]struct {
		applied        []sighting
		tookOver, want memory.Time
	}{
		"its own":              {[]sighting{{at(4000), at(4001)}}, at(4999), at(5000)},
		"one that it missed":   {[]sighting{{at(4000), at(4001)}, {at(5000), 0}}, at(9000), at(6000)},
		"just before it led":   {nil, at(5300), at(5300)},
		"without the present":  {nil, 0, at(6000)},
		"one that it applied":  {[]sighting{{at(4000), at(4001)}, {at(5000), at(5002)}, {at(5100), at(5102)}}, at(9000), at(5002)},
		"by a slow clock":      {[]sighting{{at(5000), at(5900)}}, at(9000), at(5900)},
		"by a fast clock":      {[]sighting{{at(5000), at(4100)}}, at(9000), at(5000)},
		"before a later erase": {[]sighting{{at(5100), at(5102)}}, at(9000), at(5102)},
	} {
		var clock eraseClock
		for _, s := range c.applied {
			clock.applied(s.stamped, s.seen)
		}
		if clock.tookOver(c.tookOver); clock.byOwnClock(at(5000)) != c.want {
			t.Errorf("%s: got %s, want %s", name, clock.byOwnClock(at(5000)), c.want)
		}
	}
}
