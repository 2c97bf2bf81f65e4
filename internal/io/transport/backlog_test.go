package transport

import (
	"testing"
	"time"
)

func TestABacklogIsDatedWithinAFactorOfTwo(t *testing.T) {
	const ms = time.Millisecond
	for _, standing := range []int{0, 10, 200} { // reads, each of which takes a millisecond
		a := answerer{backlog: backlog{wokenAt: ms}}
		for turn := range 1000 {
			a.backlog.now += ms
			a.backlog.read(100, standing > 0, func() int { return 100 * standing })
			if want := time.Duration(standing) * ms; turn > 2*standing && (a.Waited() < want/2 || a.Waited() > 2*want+ms) {
				t.Fatalf("in turn %d, a wait of %v is taken for %v", turn, want, a.Waited())
			}
		}
		a.backlog.drained()
		a.backlog.wokenAt, a.backlog.now = time.Hour, time.Hour+3*ms
		if a.backlog.read(100, false, nil); a.Waited() != 3*ms {
			t.Errorf("after a quiet hour, a wait of 3ms is taken for %v", a.Waited())
		}
	}
}
