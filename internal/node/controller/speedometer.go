package controller

import (
	"math"
	"time"

	"github.com/lanternway/lethe/internal/control"
	"github.com/lanternway/lethe/internal/wire"
)

const (
	readEvery = 500 * time.Millisecond
	// speedOver is long enough to even out the shards' reports, and short enough to follow a change of pace.
	speedOver = 15 * time.Second
)

// A speedometer tells the rate of a migration's pass, and the time left. Only the leader has readings.
type speedometer struct {
	readings []reading // of one step, oldest first
}

type reading struct {
	control.Pass
	at time.Duration
}

func (s *speedometer) due(now time.Duration) bool {
	return len(s.readings) == 0 || now-s.readings[len(s.readings)-1].at >= readEvery
}

func (s *speedometer) note(pass control.Pass, now time.Duration) {
	s.readings = append(s.readings, reading{pass, now})
	// The time before the pass began, or went on, would make it seem slow.
	for r := s.readings; len(r) > 1 && (r[0].Step != pass.Step || now-r[0].at > speedOver || r[0].Pass == r[1].Pass); r = s.readings {
		s.readings = r[1:]
	}
}

func (s *speedometer) status(pass control.Pass, now time.Duration) *wire.PassStatus {
	status := &wire.PassStatus{Phase: pass.Phase, Done: pass.Done}
	if len(s.readings) < 2 || s.readings[0].Step != pass.Step {
		return status
	}
	first, last := s.readings[0], s.readings[len(s.readings)-1]
	seconds := (max(now, last.at) - first.at).Seconds() // the call may have waited since before both
	status.RowsPerSecond = math.Round(max(float64(pass.Rows)-float64(first.Rows), 0) / seconds)
	if pass.Done > first.Done {
		status.SecondsLeft = math.Ceil((1 - pass.Done) * seconds / (pass.Done - first.Done))
	}
	return status
}

func (c *Controller) watchMigration(now time.Duration) {
	if !c.speed.due(now) {
		return
	}
	if pass, underWay := c.state.Pass(); underWay {
		c.speed.note(pass, now)
	}
}

// withPass returns a copy of a migration's status, which may be nil, with what only the leader knows.
func (c *Controller) withPass(m *wire.MigrationStatus, now time.Duration) *wire.MigrationStatus {
	if m == nil {
		return nil
	}
	pass, underWay := c.state.Pass()
	if !underWay || pass.Migration != m.Name {
		return m
	}
	if m.Paused {
		c.speed = speedometer{}
	}
	m = new(*m)
	m.Pass = c.speed.status(pass, now)
	return m
}
