package workload

import (
	"fmt"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/verify/check"
)

// No re-key renames this field.
const dateField = "due"

// dates lie around one midnight, and their bytes are in another order than their times.
var dates = [...]string{"2030-01-31", "2030-01-30T23:30:00-02:00", "2030-01-31T01:00:00+02:00", "2030-01-31 00:30", "2030-01-31T00:00:00Z"}

func (p *Process) date() string { return dates[p.rng.IntN(len(dates))] }

// dateFilter selects what is due from some date on, or was first put in the last seconds, or else all the rest.
func (p *Process) dateFilter(now check.Time) []byte {
	filter := fmt.Appendf(nil, `{"$created_at":{"$gte":"%s"}}`, memory.Time(now).Add(-4*time.Second))
	if p.oneIn(3) {
		filter = fmt.Appendf(nil, `{%q:{"$gte":{"$date":%q}}}`, dateField, p.date())
	}
	if p.oneIn(2) {
		return fmt.Appendf(nil, `{"$not":%s}`, filter)
	}
	return filter
}
