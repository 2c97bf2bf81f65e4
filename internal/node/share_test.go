package node

import (
	"testing"
	"time"
)

func TestBackgroundWorkGivesWayAndKeepsItsShare(t *testing.T) {
	const usual, ms = 64, time.Millisecond
	for name, c := range map[string]struct {
		perRow, queueing time.Duration
		rows             int
		rest             time.Duration
	}{
		"ordinary load":      {perRow: ms / 64, queueing: 4 * ms, rows: usual, rest: 10 * ms},
		"costly rows":        {perRow: ms, queueing: 4 * ms, rows: usual, rest: 136 * ms},
		"saturated":          {perRow: ms / 64, queueing: 28 * ms, rows: 255, rest: shortWait},
		"nearly stood still": {perRow: ms / 64, queueing: 900 * ms, rows: maxGrowth * usual, rest: shortWait},
	} {
		var s share
		var rest time.Duration
		for range 20 {
			result := &applied{}
			result.Rows = s.batch(usual)
			result.took = time.Duration(result.Rows) * c.perRow
			rest = s.restAfter(result, c.queueing+result.took, 2)
		}
		if rows := s.batch(usual); rows != c.rows || rest != c.rest {
			t.Errorf("%s: %d rows and a rest of %v, want %d and %v", name, rows, rest, c.rows, c.rest)
		}
	}
}

func TestAWaitForACoreIsNotTakenForWork(t *testing.T) {
	var s share
	for _, work := range []time.Duration{time.Millisecond, time.Millisecond, 50 * time.Millisecond} {
		result := &applied{took: work}
		result.Rows = 64
		if rest := s.restAfter(result, 100*time.Millisecond, 2); rest != shortWait {
			t.Errorf("it rests %v after %v", rest, work)
		}
	}
}

func TestOneSlowCommitGrowsNoBatch(t *testing.T) {
	var s share
	result := &applied{took: time.Millisecond}
	result.Rows = 64
	s.restAfter(result, 3*time.Millisecond, 2)
	if s.restAfter(result, time.Second, 2); s.batch(64) != 64 {
		t.Errorf("the next batch has %d rows", s.batch(64))
	}
}
