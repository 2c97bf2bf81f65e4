package node

import (
	"errors"
	"time"

	"github.com/lanternway/lethe/internal/backup"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// The control group's leader asks about a pulse by asking for a probe, with the pulse's time as the Note.
// The first release of store version 7 only probes, and answers without a Note. Later ones give every answer one.

// plainProbe is the Note of a question or an answer that is about no pulse.
const plainProbe = 1

// AskAboutPulse implements controller.Group.
func (c *controlGroup) AskAboutPulse(voter wire.NodeID, pulse memory.Time) {
	if view := c.node.view.Load(); view != nil {
		order := &view.Orders.Backup
		c.node.send(voter, wire.ProbeAskTopic, wire.ControlGroup, &wire.Sighting{Stream: order.Stream.ID, Adoptions: order.Adoptions, Note: uint64(pulse)})
	}
}

// lookForPulse does not answer if it cannot use the target.
func (n *Node) lookForPulse(leader wire.NodeID, ask *wire.Sighting, order *wire.BackupOrder) {
	look := func(b backup.Bucket) error {
		err := backup.CheckPulse(b, memory.Time(ask.Note)-1)
		if errors.Is(err, backup.ErrNoPulse) {
			ask.Problem, err = err.Error(), nil
		}
		return err
	}
	n.atTarget(order.Stream.Location, order.Identity, look, func(err error, _ time.Duration) {
		if err == nil {
			n.send(leader, wire.ProbedTopic, wire.ControlGroup, ask)
		}
	})
}

func (n *Node) takePulseWord(from wire.NodeID, said *wire.Sighting, now time.Duration) {
	if n.control != nil {
		n.control.controller.TakePulseWord(from, memory.Time(said.Note), said.Problem == "", now)
	}
}
