package control

import (
	"cmp"
	"slices"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// A start with the clocks far ahead looks like one after a long stop, and ends memories that should live.
// So from store floor 6 the last backup from before such a leap stays for one retention of lease time,
// which passes only while the cluster runs.

type leap struct {
	wire.Leap
	Tick   wire.Tick   `json:"tick"`
	Spares memory.Time `json:"spares,omitzero"` // a backup
}

const (
	seenEvery    = 15 * time.Second
	shortestLeap = time.Minute
	maxLeaps     = 100
)

func (m *Machine) mendsBackups() bool { return m.floors.Store.Version >= memory.WholeVersion }

// followLeaps reports whether it has changed the state.
func (m *Machine) followLeaps() bool {
	b := &m.backups
	count := len(b.Leaps)
	b.Leaps = slices.DeleteFunc(b.Leaps, func(l leap) bool {
		fillsList := len(b.Kept) >= maxKept && l.Spares == b.Kept[0].Time
		return fillsList || m.Tick()-l.Tick >= wire.Tick(b.retentionOf(cmp.Or(l.Spares, memory.LastTime))/wire.TickPeriod)
	})
	passed := m.time.Sub(b.Seen)
	if passed.Abs() < seenEvery {
		return len(b.Leaps) != count
	}
	if b.Seen != 0 && passed >= shortestLeap {
		l := leap{Leap: wire.Leap{From: b.Seen, To: m.time}, Tick: m.Tick()}
		if last := b.lastComplete(); last > b.Prune && passed >= b.retentionOf(last)/4 { // a shorter one leaves it as much anyway
			l.Spares = last
		}
		if b.Leaps = append(b.Leaps, l); len(b.Leaps) > maxLeaps {
			least := max(slices.IndexFunc(b.Leaps, func(l leap) bool { return l.Spares == 0 }), 0)
			b.Leaps = slices.Delete(b.Leaps, least, least+1)
		}
	}
	b.Seen = m.time
	return true
}

// spared returns the oldest backup that must stay, and the end of the last leap that spares one.
func (b *backups) spared() (oldest, since memory.Time) {
	oldest = memory.LastTime
	for _, l := range b.Leaps {
		if l.Spares != 0 {
			oldest, since = min(oldest, l.Spares), max(since, l.To)
		}
	}
	return oldest, since
}

func (b *backups) recentLeaps() (leaps []wire.Leap) {
	for _, l := range b.Leaps {
		leaps = append(leaps, l.Leap)
	}
	return leaps
}

// datedAhead returns the backups that a restore has passed over, and that a wrong clock has named.
// They would hold up the schedule until their time.
func (b *backups) datedAhead() (ahead []memory.Time) {
	for _, kept := range b.Kept {
		if plan := b.Order.Restore; kept.Time > max(plan.Time.Add(wire.ClockSlack), plan.Backup) {
			ahead = append(ahead, kept.Time)
		}
	}
	return ahead
}
