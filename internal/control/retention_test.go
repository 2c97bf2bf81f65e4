package control_test

import (
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

const day = 24 * time.Hour

func schedule(every, retention time.Duration) wire.Call {
	t := wire.Target{Location: atTarget.Location, EverySeconds: int64(every / time.Second), RetentionSeconds: int64(retention / time.Second), LagSeconds: wire.NoIncrements}
	return wire.Call{Verb: wire.SetTarget, Backup: &wire.BackupCall{Target: t}}
}

// runFor lets time pass without a leap, and has every task succeed.
func (c *cluster) runFor(d time.Duration) {
	for end := c.time.Add(d); c.time < end; {
		c.time = c.time.Add(30 * time.Second)
		c.ticks(1)
		if c.obeyBackups(); c.Task() != nil {
			c.endTask(c.Task().Kind, wire.TaskResult{})
		}
	}
}

func TestEachBackupKeepsTheShortestRetentionSinceItWasTaken(t *testing.T) {
	c := withBackups(t, memory.KeptRetentions, schedule(10*time.Minute, time.Hour))
	c.runFor(5 * time.Minute)
	first, erased := c.backups().Kept[0].Time, c.time
	until := func(erased memory.Time) memory.Time { return c.View().Orders.Backup.Kept.Until(erased, c.time) }
	promised := until(erased)
	c.runFor(time.Minute)
	c.ok(schedule(day, 7*day))
	want(t, "the date of an earlier erase", until(erased), promised)
	want(t, "that of a later one", until(c.time), c.time.Add(wire.ClockSlack+7*day))
	want(t, "what a restore learns", c.Pulse().Retentions.Of(first, c.Pulse().Target), time.Hour)

	c.ok(schedule(day, 9*day))
	c.runFor(50 * time.Minute)
	kept := c.backups().Kept
	want(t, "that a successor is there in time", len(kept) == 2 && kept[0].Time == first && kept[1].Complete, true)
	c.runFor(2 * time.Hour)
	want(t, "the oldest", c.backups().Kept[0].Time, kept[1].Time)
	want(t, "former retentions", len(c.Pulse().Retentions), 0)

	c.ok(schedule(day, 30*day))
	c.ok(schedule(10*time.Minute, time.Hour))
	c.runFor(5 * time.Minute)
	want(t, "that a shorter one reaches back", c.backups().Kept[0].Time > kept[1].Time, true)
}

func TestALongerRetentionWaitsForTheFloorThatKeepsTheFormer(t *testing.T) {
	c := withBackups(t, memory.KeptRetentions-1, schedule(10*time.Minute, time.Hour))
	c.runFor(time.Minute)
	_, refusal := c.Admit(new(schedule(10*time.Minute, 2*time.Hour)))
	want(t, "a longer one", refusal != nil && refusal.Code == memory.NeedsFloor, true)
	for _, retention := range []time.Duration{0, time.Hour, time.Hour / 2} {
		_, refusal = c.Admit(new(schedule(10*time.Minute, retention)))
		want(t, "another", refusal, nil)
	}
}
