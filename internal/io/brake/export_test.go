package brake

import (
	"testing"
	"time"
)

// Overfill has the process be past its limit until one collection has run.
func Overfill(t *testing.T) (collected func() bool) {
	f := newFake(2*limit, limit/2, time.Hour)
	close(f.finish)
	before := heap
	heap = &f.brake
	t.Cleanup(func() { heap = before })
	return func() bool { return f.collections.Load() > 0 }
}
