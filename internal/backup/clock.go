package backup

import "github.com/lanternway/lethe/internal/base/memory"

// A Clock is a Bucket that can tell the time by another clock than this machine's.
type Clock interface {
	// Time returns zero if it turns out to have no such clock.
	Time() (memory.Time, error)
}

// TimeAt returns the target's own time, or zero if it has none. A directory has none,
// since its dates may come from the very clock that is in question.
func TimeAt(b Bucket) (memory.Time, error) {
	if clock, ok := as[Clock](b); ok {
		return clock.Time()
	}
	return 0, nil
}
