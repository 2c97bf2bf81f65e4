package controller

import (
	"slices"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/node/evidence"
	"github.com/lanternway/lethe/internal/wire"
)

// The leader may see a clone of the backup target. So the pulse that takes a change of the settings
// there counts only once most voters have found it, each at the target that it sees.

// A pulseCanvass waits for that.
type pulseCanvass struct {
	pulseWaiter
	pulse             memory.Time
	foundBy, missedBy []wire.NodeID
}

// canvassPulse follows a pulse that has reached this node's target.
func (c *Controller) canvassPulse(pulse memory.Time, giveUpAt, now time.Duration, done func(found bool, now time.Duration)) {
	canvass := &pulseCanvass{pulseWaiter: pulseWaiter{done}, pulse: pulse}
	c.canvasses = append(c.canvasses, canvass)
	c.Loop.At(giveUpAt, func(now time.Duration) {
		c.canvasses = slices.DeleteFunc(c.canvasses, func(other *pulseCanvass) bool { return other == canvass })
		canvass.end(false, now)
	})
	c.askAboutPulse(canvass, now)
}

// askAboutPulse repeats itself, since mail may be lost.
func (c *Controller) askAboutPulse(canvass *pulseCanvass, now time.Duration) {
	if c.countCanvass(canvass, now); canvass.done == nil {
		return
	}
	for _, id := range c.group.Roster().Voters {
		if !c.agrees(canvass, id) {
			c.group.AskAboutPulse(id, canvass.pulse)
		}
	}
	c.Loop.At(now+evidence.Retry, func(now time.Duration) { c.askAboutPulse(canvass, now) })
}

func (c *Controller) agrees(canvass *pulseCanvass, id wire.NodeID) bool {
	return id == c.Self || slices.Contains(canvass.foundBy, id)
}

func (c *Controller) countCanvass(canvass *pulseCanvass, now time.Duration) {
	switch roster := c.group.Roster(); {
	case canvass.done == nil:
	case roster.HasQuorum(func(id wire.NodeID) bool { return c.agrees(canvass, id) }):
		canvass.end(true, now)
	case roster.HasQuorum(wire.Among(canvass.missedBy)):
		c.group.Outvoted()
		canvass.end(false, now)
	}
}

// TakePulseWord takes a voter's answer about a pulse. One that cannot look for any names none, and counts as having found them all.
func (c *Controller) TakePulseWord(from wire.NodeID, pulse memory.Time, found bool, now time.Duration) {
	for _, canvass := range c.canvasses {
		switch {
		case pulse != 0 && pulse != canvass.pulse:
		case found:
			canvass.foundBy = append(canvass.foundBy, from)
		default:
			canvass.missedBy = append(canvass.missedBy, from)
		}
		c.countCanvass(canvass, now)
	}
}
