package drill

import (
	"context"
	"fmt"
	"time"

	"github.com/lanternway/lethe/internal/io/host"
	"github.com/lanternway/lethe/internal/verify/check"
)

// A clock is the one true clock of a drill: the wall clock as it stood at the
// start, carried forward by host.Elapsed, which a machine's processes share.
type clock struct{ Origin check.Time }

func newClock() clock { return clock{check.Time(host.Wall().Add(-host.Elapsed()))} }

func (c clock) now() check.Time { return c.Origin + check.Time(host.Elapsed().Microseconds()) }

func between(start, end check.Time) time.Duration {
	return time.Duration(end-start) * time.Microsecond
}

const (
	// patience is how long anything may go without progress before that is a stall.
	patience  = 2 * time.Minute
	pollEvery = 100 * time.Millisecond
)

// await polls until nothing is missing. When patience runs out, it says what still was.
func await(ctx context.Context, what string, missing func() error) error {
	for deadline := time.Now().Add(patience); ; {
		err := missing()
		if err == nil {
			return nil
		}
		if time.Now().After(deadline) {
			return fmt.Errorf("stalled: waited %s for %s: %w", patience, what, err)
		}
		if err := host.Sleep(ctx, pollEvery); err != nil {
			return err
		}
	}
}
