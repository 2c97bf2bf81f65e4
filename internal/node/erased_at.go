package node

import (
	"cmp"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
)

// clocksApart is how far two leaders' clocks may differ.
const clocksApart = time.Second

// byOwnClock returns the latest that this leader's clock can have shown when an entry was stamped.
// A former leader's may have been behind, but all that it stamped came before this one took over.
func byOwnClock(stamped, tookOver memory.Time) memory.Time {
	return max(stamped, min(stamped.Add(clocksApart), cmp.Or(tookOver, memory.LastTime)))
}
