package controller

import (
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/control"
	"github.com/lanternway/lethe/internal/wire"
)

func TestTheTimeLeftFollowsTheCurrentRate(t *testing.T) {
	const all = 1 << 17
	var s speedometer
	var now time.Duration
	var pass control.Pass
	for i, stretch := range []struct {
		step, seconds, rate uint64
		want                wire.PassStatus
	}{
		{1, 5, 0, wire.PassStatus{}},
		{1, 4, 1024, wire.PassStatus{RowsPerSecond: 1024, SecondsLeft: 124}},
		{1, 20, 2048, wire.PassStatus{RowsPerSecond: 2048, SecondsLeft: 42}},
		{1, 20, 0, wire.PassStatus{}},
		{2, 2, 4096, wire.PassStatus{RowsPerSecond: 4096, SecondsLeft: 30}},
	} {
		if stretch.step != pass.Step {
			pass = control.Pass{Step: stretch.step}
		}
		for range stretch.seconds {
			now, pass.Rows = now+time.Second, pass.Rows+stretch.rate
			pass.Done = float64(pass.Rows) / all
			s.note(pass, now)
		}
		if stretch.want.Done = pass.Done; *s.status(pass, now) != stretch.want {
			t.Errorf("after stretch %d: got %+v, want %+v", i, s.status(pass, now), stretch.want)
		}
	}
}

func TestACallThatArrivedBeforeTheReadingsGetsTheirRate(t *testing.T) {
	var s speedometer
	pass := control.Pass{Step: 1, Rows: 100, Done: 0.5}
	s.note(control.Pass{Step: 1}, time.Second)
	s.note(pass, 2*time.Second)
	for _, arrived := range []time.Duration{0, time.Second} {
		if got := s.status(pass, arrived); got.RowsPerSecond != 100 || got.SecondsLeft != 1 {
			t.Errorf("one from %v gets %+v", arrived, got)
		}
	}
}
